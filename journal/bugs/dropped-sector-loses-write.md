# A disk that dropped a synced sector lost an acknowledged write

An independent test of restored and damaged disks found it. One voter was down, and the other two lost power within a second of a put. One of them had a sector as before that put, and the other stayed down.
After 20 s the put read as absent. Release 0.4.0 quarantined the store, waited, and lost nothing.

**Cause.** With [one sync](../one-sync.md), one old sector was the proof of a torn write, and the end of the log was only in the page cache.

**Fix.** The end is synced before each acknowledgement again. A later sync would only shorten the window.

**Test.** `TestDroppedSectorOfSyncedBatchIsCorruption`, and the mutant `end-not-synced`.
