# Deletes do not reach a full voter while a quorum has space (open)

A review of [the failover with a full voter](full-voter-blocks-failover.md) found it. On real processes, one of three voters was full, and all 16 MiB of items
were deleted. A minute later the others had 8 KiB of runs, and the full one 16 MiB.

**Cause.** `acceptsEntries` sends a full voter nothing while a quorum has space. A log has no gaps, so the voter can apply a delete only after every earlier put.

| Option | Reason against it |
|---|---|
| Send entries while they only delete | The first put ends that, and puts are accepted |
| Send all entries while they fit | Puts would take the space that a later flush or failover needs |
| Copy in place once the partition has shrunk by a quarter | Built in ff7ad7f3, and undone. It freed a voter whose 24 of 26 MiB were deleted. An independent test then deleted 35% of the keys of 32 partitions: the copies took the whole reserve before any old file was freed, and stopped for good with 1 MiB free. They need a budget of space that all partitions of the node share |

`TestDeleteReachesOnlyFullVoter` is expected to fail.
