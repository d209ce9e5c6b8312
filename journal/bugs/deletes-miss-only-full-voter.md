# Deletes did not reach a full voter while a quorum had space

**Found by** a review of [the failover with a full voter](full-voter-blocks-failover.md). On real processes, one of three voters was full, and all 16 MiB of items
were deleted. A minute later the others had 8 KiB of runs, and the full one 16 MiB.

**Cause.** `acceptsEntries` sends a full voter nothing while a quorum has space. A log has no gaps, so the voter can apply a delete only after every earlier put.

| Option | Result |
|---|---|
| Send entries while they only delete | The first put ends that, and puts are accepted |
| Send all entries while they fit | Puts would take the space that a later flush or failover needs |
| Drop the voter's rows, and copy once it has space | It discards the last intact copy of any range that the others have lost unnoticed |
| **Copy in place once the partition has shrunk** | Chosen |

**Fix** (`transfer/shrink.go`). The primary's probes of a full voter carry the size of its rows. If the voter's exceed that by a quarter of their size and by 1 MiB, it asks for a RESET. Its copy then continues
on the full disk, while its rows are the larger ones and it accepts deletes. Each chunk replaces a range, so the old files go one by one.

The primary sends that RESET only if a quorum with space and complete data commits without the voter, and no other voter is damaged. It is the state of a voter behind `--log-retention`. Servers before 0.6.0 ignore both fields.

**Cost.** One copy of what remains, for each quarter that is deleted. Smaller deletions free nothing on that voter. If new items fill some ranges and deletes empty others, a copy can take a part of the reserve first.

**Tests.** `TestDeleteReachesOnlyFullVoter`, whose deleted item had 1 byte and now has 1,000 to pass the threshold; `TestFullVoterKeepsRowsThatDamagedPrimaryMayNeed`; on real processes, `TestDeletesFreeOnlyFullVoter`.
The simulator's full disks accept no deletes, so it never reaches this copy. A build in which they do, and in which each lagging full voter asks for one, had 89 such resets in 600 seeds, and no violation.
