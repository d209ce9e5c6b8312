# A scan decoded blocks outside the memory budget

**Found by** an independent reading of the storage code. Tests of the real store confirmed it, and found a second cause. A scan of one row, with an
allowance of 64 KiB, allocated:

| Data | Allocated | Cause |
|---|---|---|
| A compressible value of 1 MiB in each of 7 runs | 7.5 MB | Only the compressed size of each read was compared with the allowance, and never their sum |
| 12,000 keys of 1,000 bytes with a common prefix | 11 MB | Long separators make a block up to a hundred times larger, and the decoder expanded all its keys |

**Fix.** A cursor announces a large decompression as an empty read, and the query compares the large buffers of all its cursors with its allowance. The
next round reserves that sum, even above 4 MiB. The decoder expands keys in slices of 128 KiB, for merges and copies too. Smaller blocks would
not have helped existing files.

**Cost.** A cold read that meets a compressed block above 64 KiB takes a second round. Keys decode only forwards, so a reverse scan passes over
the block again for each slice.

**Not counted:** buffers up to 64 KiB for each run, and the decompressed blocks of merges and snapshots, whose number is bounded.

**Tests.** `TestScanOfCompressedRunsStaysWithinItsAllowance`, `TestScanOfLongKeysStaysWithinItsAllowance`.
