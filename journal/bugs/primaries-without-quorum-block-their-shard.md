# Primaries without a quorum made their shard refuse every write

**Found by** an independent check of recorded calls. With two of five nodes killed, 20 of 90 partitions that had a quorum refused each put with "too many writes wait for replication", until a node returned.

**Cause.** The primaries of a shard share one limit of unapplied entries. One without a quorum keeps its term and its entries, so two to five of them used the limit up.

**Fix** (`replica/isolation.go`). Above the limit, a primary may write if the sum without those primaries is below it, and if it has committed an empty write since the latest of them was found.

| Option | Reason against it |
|---|---|
| Only leave them out of the sum | Each further primary without a quorum would take the freed limit, once every 750 ms, until all of them hold a write of up to 4 MiB |
| Count only primaries whose voters are silent, and probe with a read | The first fix. An independent test showed that a voter with a stalled disk answers both, and 7 to 24 of 90 partitions still refused writes |
| End their terms | Unapplied entries stay in memory in any role |

**Cost.** In that state, each partition refuses its first write as overloaded while it probes its quorum. A shard can hold the limit once more for each separate loss of quorums.

**Test.** `TestPrimariesWithoutQuorumBlockNoOtherAndHaveBoundedMemory`.
