# A stopping manager member counted a voter that had just died

**Found by** `TestManifestKeepsMemberRunningWhileAnotherIsDown`, in one run on a loaded machine. A member got SIGTERM 50 ms after another was killed, and exited at once despite `--quorum-wait`.

**Cause.** From the logs and the code: the first poll used the status answers that the member already had. They stay valid for a while, and the start of the cluster had just requested them.

**Fix.** Only answers to requests from after the signal count.

**Cost.** With `--quorum-wait`, an exit always waits for one poll, 100 ms.

**Test.** `TestStoppingMemberIgnoresEarlierAnswerOfDeadVoter`.
