# Purged bytes stayed in a shared file

**Found by** one failure of `TestPurgedBytesLeaveEveryFile` on a busy machine. Three minutes after the purge, the first run file of one
node still held the rows.

**Cause.** An erasure pass found the shared files with dead extents through the segments of the current versions. After a merge, the file
of the flushes can have no such segment. It would be deleted after the next sync, but a flush within those 2 s appends to it, and it lives on
with the dead extents. No later pass was due, and `keelson_erasure_pending` did not count the file.

The first guesses, a leaked version and a lost wake-up of the sync, did not survive a reading of the code. The failed run's data was gone,
so the evidence is that the schedule above leaves the same file.

**Fix.** The engine lists all existing files, and the pass examines those. It costs a map entry for each file.

**Test.** `TestErasureCoversSharedFileWithoutLiveExtent`.
