# A node whose WAL reads hung kept its primaries

**Found by** an independent test of the core. A voter returned 20 entries behind and never caught up, while the partition was reported healthy.

**Cause.** A wrapper around the log passed `Read` to the stall detector. The callers used `NewReader`, which the wrapper inherited unobserved.

**Fix.** The wrapper is gone, and the WAL itself reports both of its read paths. That costs two calls of the detector for each disk read.

**Test.** `TestHangingWALReadCountsAsStall`.

The original script rejects the fix. It requires a last index from every replica, and the node that is now marked as stalled reports none. Its output
shows a new primary and a voter that has caught up. It was rerun with the stalled node left out of that check.
