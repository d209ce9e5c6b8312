# The sort key of a purged item stayed in the manifests

**Found by** an independent test of the core, which searched all files after a purge.

**Cause.** The scrub's cursor is a whole storage key, and is part of each progress record. Only the partition's next scrub replaced it.

**Fix.** A range deletion that contains the cursor moves it to the start of that range, also if the scrub is still reading. Cutting every cursor
after its partition key was rejected: the scrub would never get through a key with more than 256 KiB.

**Cost.** While a partition has a cursor, applying an entry passes over its mutations once more.

**Test.** `TestScrubCursorKeepsNoPurgedSortKey`.
