# A node whose WAL reads hung kept its primaries

**Found by** an independent test of the core. A voter returned 20 entries behind and never caught up, while the partition was reported healthy.

**Cause.** A wrapper around the log passed `Read` to the stall detector. The callers used `NewReader`, which the wrapper inherited unobserved.

**Fix.** The wrapper is gone, and the WAL itself reports both of its read paths. That costs two calls of the detector for each disk read.

**Test.** `TestHangingWALReadCountsAsStall`.
