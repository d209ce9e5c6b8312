# A node's part in a split

A split must not copy items, stop a partition for long, or need a step that changes two replicas atomically. [splits.md](../docs/internals/splits.md) describes the result.

## Own records

Items are in the order of their hashes, so a key range divides them. Sessions, the schedule, the workflow list and the expiries of request IDs are in the order of a time or a name.

| Option | Why not |
|---|---|
| Divide them when `SPLIT` is applied | The pause grows with their number, and a child that copies over the network would need the same code |
| Let each child filter the parent's records as it reads | Every reader must know of splits, for ever |
| **Stage them with ordinary entries** | Chosen. Replication, copies, repairs and backups need no change. Each own record is written up to three times during a staging |

The children's areas must differ from the parent's, and a table without a split must keep its keys. An area's hash is therefore the partition's first one plus its depth modulo 2.

New sessions sort after the old ones, so a copy that ends when it finds no more records could follow them for ever. The copy therefore fixes the last record of each kind when it reaches that kind. Later ones are mirrored anyway.

Both children get the parent's count of effects, which is too high. The audit of outboxes takes an excess for lost effects, and scans the whole partition for them. A flag in the record explains the excess, and the child only corrects the count.

## The drain waits for every voter

With a quorum, a slow voter would lack the rows before `SPLIT`, and would copy both children over the network. The drain therefore waits for all, and the preparation ends only once all have answered, so that it rarely waits for a dead one. The stable index stops before `SPLIT` for the same reason: otherwise a voter that lacked only that entry was reset.

## Children that a rebuilt manager cannot list

The model starts every child that its node's admission did not list in doubt. That is every new child, and its first failover would wait for the silent voter. Only a child from a split of an earlier manager generation can have been lost unnoticed, so only that one starts in doubt.

## Erasure

A purge lists the files in which its own partition has a segment. After a split, a file can hold the purged row while only the sibling refers to it. Tracking the ancestors' files would need a list for each partition, so the clone lists each file with rows of both children once. A split of 15 MiB in files of 1 MiB rewrites at most two. Dropping the parent like any partition rewrote all 15.

## Measurements

These are of `bench/cmd/split` on three nodes and a quiet machine of 32 cores, at commit 2bfaed63. All load goes to the partition that splits.

The prototype that preceded this code lost half of a saturated primary's throughput during a staging. Three alternating runs compared the pause between slices. Each split a partition of 1 GiB and then its two children, under 32 callers without a rate limit:

| Median of 9 splits (range) | No pause | 40 ms |
|---|---|---|
| Calls/s from the request until 0.5 s after the split, as a share of those before | 51% (26 to 72) | 67% (59 to 79) |
| Duration of the split | 0.46 s (0.38 to 0.67) | 1.22 s (0.79 to 1.37) |
| Longest call | 72 ms (44 to 116) | 87 ms (31 to 138) |

One run of 100 splits of 32 MiB, at 4,500 calls/s, had a median pause of 16 ms, a p99 of 195 ms and a maximum of 204 ms. The cause of that tail is unknown. On a shared machine with a busy disk, the longest of 31 splits took 374 ms, which misses the goal of 300 ms. The memtable is not flushed before the drain; that might shorten the pause there.

Those 31 splits divided 130 MiB. A node had at most 228 MiB, while it rewrote the shared files, and 137 MiB at the end.

**A split of 8 GiB failed a call**, 7 s after a preload at full speed: the node refused writes until the client gave up. The engine does that from 96 runs on, and each slice of sessions froze the memtable, which added up to 25 runs a second. A scan of sessions now freezes only a memtable that has one in its range.

That this was the cause is not confirmed. Two later attempts reached no split: in one, the preload itself was refused in the same way, and the other exceeded its 150 s. [Later runs](large-replicas.md) found a cause that needs no split.

These are single runs of `--partitions 1 --splits 3`, so the first split has the whole size. The machine's load average was 150 to 350. In the first two, no call failed, and the final scans found every item.

| `--size-mib` | Storage | Pauses, ms | Longest call before each | MiB of the largest node: before, at most, at the end |
|---|---|---|---|---|
| 8,192 | tmpfs | 43, 62, 86 | 10, 18, 16 | 9,860, 9,641, 8,410 |
| 18,700, before the fix of the merges | two nodes on tmpfs, one on the disk | 295, 185, 175 | 27, 63, 30 | 21,735, 21,553, 21,464 |
| 18,700, at commit `cba0b04b` | the same | **A call failed** with `resource_exhausted` | | |

The last run shows how a split causes that failure. The preload had left the secondary on the disk with 263 runs, and it still had 166 a minute later. The split made it a child's primary, and it refused that child's writes.
[That was fixed later](bugs/bulk-load-outruns-merges.md).

The splits added no space. The end is 7 s and 15 s after the last split, so it includes what merges had yet to free.

At commit `df990bab`, on that machine, `-split.long` passed. The table grew from 4 to 256 partitions in 58 s, under 24 faults, with no violation in 222,399 operations and no failed call. `TestPauses` had a median of 51 ms,
a p99 of 267 ms and a maximum of 325 ms. The saturated partition split by itself after 320 s. It served 2,600 to 3,000 scans a second afterwards, and anything from 1,700 to 5,300 before, so that run shows no gain.

## Testing

The simulator ran 43,100 fresh seeds with `-focus split`, alone or with a second family, on successive builds. The goal was 200,000. They found [a loss after a rollback](bugs/replaced-store-ends-wait.md) that needs no split, and three defects of splits, none of which lost data:

- [A crash turned a child's clone into a copy over the network](bugs/lost-clone-copied-over-network.md)
- [An outdated `ABSENT` kept a split partition on a node](bugs/outdated-absent-keeps-parent.md)
- [A rebuilt manager never created the children of a split](bugs/children-wait-after-rebuild.md)

The other violations were faults of the checks, which now permit these cases:

| Case | Why it is correct |
|---|---|
| A parent is quarantined after a descendant's forced recovery | It may hold what that recovery lost |
| A child of an earlier generation's split is in doubt after a mere crash | See above |
| A rebuilt manager knows only the ancestor of leaves that have all lost their quorum | No proof of the split may be left |
| An abandoned replica of a parent is deleted | It holds no lost write, and its node is a voter of a child |
| A learner of a parent stays until the next inventory | The manager has not seen it, as without a split |

A further run with `-focus split` from seed 20000000, at commit `c22e4074`, was stopped after at least 8,880 seeds with three open violations. Seed 20008880 was [a voter that stayed in doubt](bugs/idle-primary-keeps-follower-in-doubt.md).
Seeds 20001305 and 20004621 report an incomplete history, but their outages add up to more than the retention of 7 days, which that oracle did not model. [A later sample](seeds-after-splits.md) has 72,939 more seeds.

A second reading found two exemptions too wide: `isChildOfLostManager` never expires, and the feed's oracle waives everything after a fork. Commit `df339d06` narrowed both.
