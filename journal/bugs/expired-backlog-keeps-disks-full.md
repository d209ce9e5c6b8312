# A subscription's expired backlog kept disks full

**Found by** an independent test of the change feed. After the gap, 370 of 400 MiB stayed in use for 5 MiB of items, and writes were refused for minutes.
A later run resumed after 4 s by chance, and one node stayed full.

**Cause.** The trim of changes or sessions is a routine range deletion, which scheduled no flush. The engine frees nothing that it has not seen, and a full disk admits no write that would cause a flush.

**Fix.** Such a deletion is flushed within 30 s like any other, if the runs have 256 KiB in its range, or a frozen memtable may have. Without that threshold, each partition with any writes
would flush once a minute for its sessions.

**Cost.** One search of the partition's runs for each trim, until its memtable has a delete.

**Test.** `TestRoutineDeletionOfManyBytesOnQuietShardFreesSpace`.
