# A stopping node counted a voter that was cut off from its peers

**Suggested by** an independent test, and reproduced in a unit test of the manager.

**Symptom.** One voter reaches the manager but not its primary. Another gets SIGTERM and exits despite `--quorum-wait`, and the partition commits nothing until it returns.

**Cause.** The manager counted every voter that it could reach itself.

**Fix.** With `--quorum-wait`, the exit needs a recent status from the primary of each of the node's partitions, and a voter that does not answer its primary counts as down.
A primary knows that only 750 ms after a message, so an idle partition [needs a probe](idle-partition-hides-cut-off-voter.md).

The first version let a stopping primary exit, because its successor's first status comes before that timeout. That status now counts only the voters that have acknowledged
something. Requiring caught-up voters was rejected: under load, hundreds of partitions may never have them at one time.

**Cost.** One status of each partition, and one more each second while the node waits. An exit with `--quorum-wait` can take one such poll longer.

**Test.** `TestStoppingNodeWaitsForVoterThatIsCutOffFromItsPeers` failed without the fix.
