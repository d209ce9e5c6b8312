# A restart after a failed sync left a hole in the WAL

**Found by** an independent test of the core, on the fault file system. Two nodes each failed one sync, exited and were restarted. After a later
power loss both WALs were corrupt, and 20 acknowledged puts were only in quarantine.

**Cause.** On Linux the pages of a failed sync stay readable and count as clean. Recovery replayed that batch, and its own sync wrote nothing.
The second manifest had the same mistake. The existing test failed one node only, whose rebuild hid the hole.

| Option | Verdict |
|---|---|
| Truncate the batch when its sync fails | A process that is killed during the failing sync cannot |
| Discard a batch beyond the end in `synced-bounds` | After a power loss that end is old, and the batch may be acknowledged |
| Overwrite it in place | A second power loss can tear an acknowledged batch. It remains as the fallback on a full disk |
| Write it to a new segment, and then truncate the old one | Chosen |

**Fix.** That move, whenever `synced-bounds` does not prove the sync. A process also rewrites both manifests before its first
record. Doing that in `Open` failed `TestTransientErrorChangesNothing`, which requires that a start changes no file.

**Cost.** Four more syncs in the first flush, and three more in a start after a power loss. A crash between the move and the truncation leaves the batch in two
segments, which release 0.3.0 would take for corruption after a rollback.

**Test.** `TestRestartAfterFailedSyncLeavesNoHole`. `TestRecoveryMatchesModelAfterCrashes` interrupts the move.

## Open: a rollback to 0.3.0

An independent test of this fix killed a node between the rename of the new segment and the truncation of the old one. The batch is then
in two segments until they are released. This release accepts that, but 0.3.0 quarantines the store. Finishing the truncation at the next
start is not enough, because the rollback can follow the kill directly. A copy of the whole segment that is renamed over it would leave
only states that 0.3.0 accepts. `TestInterruptedOpenLeavesNoBatchInTwoSegments` is expected to fail.
