# The WAL failed for good when it could not get a file descriptor

**Found by** an independent reading of the storage code. A unit test confirmed it; it was not run on real processes.

**Cause.** Only a lack of space was retried. `EMFILE` or `ENFILE` at a new segment, its direct writer or a directory sync was a permanent
error, after which a node exits. The run engine already retried them.

**Fix.** They count as a full disk. A segment remembers that its name or its removal still lacks the directory sync, so a retry neither skips
that sync nor repeats the rename. A release leaves the rest to the next checkpoint.

**Test.** `TestLackOfDescriptorsIsRetryable`, which ends each run with a power loss.
