# Deletes do not reach a full voter while a quorum has space (open)

A review of [the failover with a full voter](full-voter-blocks-failover.md) found it. On real processes, one of three voters was full, and all 16 MiB of items
were deleted. A minute later the others had 8 KiB of runs, and the full one 16 MiB.

**Cause.** `acceptsEntries` sends a full voter nothing while a quorum has space. A log has no gaps, so the voter can apply a delete only after every earlier put.

| Option | Reason against it |
|---|---|
| Send entries while they only delete | The first put ends that, and puts are accepted |
| Send all entries while they fit | Puts would take the space that a later flush or failover needs |
| Rebuild the voter in place once the partition has shrunk | The likely fix. A copy pauses on a full disk, and neither side knows the other's size. Not built |

`TestDeleteReachesOnlyFullVoter` is expected to fail.
