# A copy installed rows that had changed on their way

**Found by** the review of [the fetcher](../fetcher.md), which left it undone. A test that alters a chunk confirmed that the replicas diverge.

**Cause.** An extent got its checksums only after its encoding. A chunk of plain rows, as in every range repair, had none, and neither had a chunk's
key range and index.

**Fix.** The source hashes each row as its snapshot yields it, with the index and the range. The receiver compares that with the rows that it
decodes from the bytes that it will store, and otherwise asks the next source. A source of an earlier release sends no such checksum.

**Cost.** Two XXH3 calls for each row on both sides.

**What remains.** Memory that changes between a block's verification and that hash, as in [any flush or merge](memory-faults-between-checksums.md). Only the scrub finds that.

**Test.** `TestChunkThatDiffersFromItsSnapshotIsNotInstalled`.
