# A fault of the memory between two checksums gave wrong rows with valid checksums

**Found by** the review of [the checksums of a copy](copy-installs-altered-rows.md). Tests that flip a bit in memory confirm it. Only the scrub finds such a row.

**Cause.** A row had no checksum from its entry to its block, and has none from one block to the next in a merge.

| Where a row has no checksum | Size | Time |
|---|---|---|
| The write buffer | a quarter of `--memory` | seconds to minutes |
| The decoded and the open block of a flush, merge or copy | some KiB | microseconds |
| The row cache, from which no file is written directly | almost a quarter of `--memory` | until the eviction |

**Attempts.** The times are ns a row, as the median and range of 7 alternating runs on a busy machine.

| Change | Value bytes | Before | After | Kept |
|---|---|---|---|---|
| A checksum in each row of a memtable; a write and the flush's read (`BenchmarkMemtableFlush`) | 16 | 378 (302–424) | 391 (325–468) | yes |
| | 512 | 607 (500–722) | 768 (599–825) | |
| The builder decodes each new block and compares it with a digest of its input; encoding in a flush | 16 | 114 (104–161) | 195 (176–246) | no |
| | 512 | 1,310 (1,028–1,384) | 1,779 (1,509–1,962) | |
| The same; decoding and encoding in a merge | 16 | 110 (102–176) | 227 (187–302) | no |
| | 512 | 511 (464–662) | 1,042 (912–1,185) | |

**Fix.** The first covers nearly all the byte-seconds on the way to a file. A mismatch ends the process before the row reaches a file, a copy or a reply, and the WAL still has it.
It costs 4 bytes a row, and 0.01 to 0.16 µs for each row and replica, beside 15 µs or more for an operation. Its effect on a whole cluster was not measured.

The second doubles a merge, and still misses a flip between the decompression of the input and its digest. The commit "Try a read-back of each new block against its rows" has it.

**What remains.** The open block, the row cache, and the structures that locate rows, such as indexes and filters. A checksum that is stored with each row from the primary to the reader would cover the first two
without any hash in a merge. It changes the formats of blocks, chunks and backups, and was not built.

**Tests.** `TestFlippedBitInWriteBufferReachesNoFile`. `TestFlippedBitInOpenBlockIsDetected` is expected to fail.
