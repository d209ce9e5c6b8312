# A disk that dropped a synced sector lost an acknowledged write

An independent test of restored and damaged disks found it. One voter was down, and the other two lost power within a second of a put. One of them had a sector as before that put, and the other stayed down.
After 20 s the put read as absent. Release 0.4.0 quarantined the store, waited, and lost nothing.

**Cause.** With [one sync](../one-sync.md), one old sector was the proof of a torn write, and the end of the log was only in the page cache.

**Fix.** The end is synced before each acknowledgement again. A later sync would only shorten the window.

**Test.** `TestDroppedSectorOfSyncedBatchIsCorruption`, and the mutant `end-not-synced`.

**Cost.** The commit before the fix and the fix alone, in three alternating runs on a dedicated machine, with three nodes of two cores
(`compare -s latency,kv-write --cores-per-node 2 --data-scale 0.1 --concurrency 32,256`). The host withheld the most CPU time in the fix's third run.

| | One sync | Two syncs, two pages of bounds |
|---|---|---|
| One client, write p50, ms | 0.71, 0.78, 0.86 | 0.94, 0.97, 1.43 |
| 32 writers, thousand ops/s | 25.8, 23.2, 21.9 | 16.5, 16.3, 16.2 |
| 256 writers, thousand ops/s | 102.0, 90.0, 87.5 | 91.4, 69.3, 79.0 |

The earlier measurement found no loss with 256 writers. These runs lose 10 to 23%, and do not tell how much of that is the second page. Data beyond memory was not measured.
