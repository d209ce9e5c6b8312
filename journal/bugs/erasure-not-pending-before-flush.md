# `keelson_erasure_pending` was 0 while a purged message was on the disk

**Found by** `TestPurgedMessageLeavesFilesOfItsSender`, which failed once in a full CI run and then passed 32 repeats. The sender's WAL held the message.

**Cause.** Only the engine counted deletions that need an erasure. A range deletion stays in a quiet partition's memtable for 20 to 30 s, and for any
time on a full disk, so the node reported no pending erasure meanwhile. The test passed whenever both nodes flushed in the same 10 s interval of their
maintenance. A first guess, that the request to the sender came late, was not needed to explain the failure.

**Fix.** The store counts the memtables and chunks with such a deletion that the engine does not have yet. That covers dropped partitions too.

**Cost.** One comparison for each range deletion.

**Test.** `TestErasureIsPendingBeforeFlushOfItsDeletion` fails without the fix. The test that found the bug is unchanged.
