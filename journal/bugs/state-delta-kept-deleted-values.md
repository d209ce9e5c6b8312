# A value that a step removed from a state stayed on the disks and in backups

**Found by** an independent test of workflows, before the release. A step deleted a secret of 32 bytes from a state of 2 KB. After 120 MB of other writes it was in the runs of
all three replicas and in a new full backup, and 200 further steps did not remove it. When 100 states shrank from 1 MB to 1,000 bytes, a full backup still had 100 MB.

**Cause.** `ba33afe1` stored a state of 768 bytes or more as [a base and a delta](../state-deltas.md), and bounded only the size of the delta. A deletion has a delta of a few bytes,
so the base stayed a live row with the old content. An internals page said so, but the guide promises that deleting a field erases it. No test searched the rows for a removed value.

**Fix.** The commit is reverted, and every step writes its whole state. Cluster version 6 was unreleased, so no reader of deltas remains. The secret is now in no run and no backup object, and the second backup has 186 KB.

| Option | Why not |
|---|---|
| A new base unless the delta copies nearly all of the old one, and at a workflow's end | A short replaced value of a running workflow would stay |
| A new base after a time limit | A further timer and write for each idle workflow, and erasure would still take longer |

**Test.** `TestValueRemovedFromLargeStateIsInNoRow`.

**Cost.** See [the measurements without deltas](../cold-steps.md#without-deltas).
