# A store that had lost its whole WAL voted after a manager rebuild

An independent test of restores deleted `wal/` on one voter and erased the manager. 20 acknowledged puts were absent 20 s later. With less damage, only `synced-bounds` deleted, the partition waited.

**Cause.** A directory without segments was a new log, and only the manager's high-water mark exposed it.

**Fix.** A node creates an empty `synced-bounds` with each store. A store without segments is quarantined at the start if that file is gone or states an end. Suspecting every empty WAL was rejected: a node that has joined and never written would then block a failover after a crash.

**Cost.** None. An emptied `wal/` directory at format 4 is not detected, because release 0.4.0 has no bounds before its first write.

**Test.** `TestStoreWithoutItsWALIsQuarantined`.
