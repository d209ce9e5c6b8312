# The finalization succeeded while a quorum had not heard of it

An independent test of the witness cut off two of three upgraded voters, and `finalize-upgrade` reported version 6. A clone of one then started beside the third voter.
Both sides acknowledged the same ten increments.

**Cause.** A primary uses the witness only once its own node has the version. The command returned at the manager's commit.

**Fix.** The command succeeds only once a quorum of each partition has reported the version to the leader. Every quorum then has a node whose messages carry it.
Otherwise the command fails, says that the version is committed, and names the unreachable nodes. The guarantees about clones start at its success.

A refusal before the commit would miss a cut that starts during the call. Nothing can make a cut-off quorum of version 5 stop, since it needs no manager.
The independent script requires the command's success in its set-up, so it now ends there. The test below asserts the failure instead.

**Cost.** The command waits for one more heartbeat, up to 1 s. It fails while a partition has no reachable quorum, also on a cluster that has the version already.

**Test.** `TestFinalizationSucceedsOnlyOnceEachQuorumHasIt`.
