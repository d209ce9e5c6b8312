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
| Write it to a new segment, and then truncate the old one | The first fix. It broke the rollback to 0.3.0: see below |
| Keep the batch in a side file while it is overwritten | Release 0.3.0 ignores that file, and may write another batch there. A later start of this release would restore the old one |
| Copy the whole segment, and rename the copy over it | Chosen |

**Fix.** That copy, whenever `synced-bounds` does not prove the sync. A process also rewrites both manifests before its first
record. Doing that in `Open` failed `TestTransientErrorChangesNothing`, which requires that a start changes no file.

**Cost.** Four more syncs in the first flush. A start after a power loss, or after a kill during a sync, copies up to 32 MiB.

**Test.** `TestRestartAfterFailedSyncLeavesNoHole`. `TestRecoveryMatchesModelAfterCrashes` interrupts the copy.

## The first fix broke the rollback to 0.3.0

An independent test of that fix killed a node between the rename of the new segment and the truncation of the old one. The batch was then
in two segments until they were released. This release accepted that, but 0.3.0 quarantined the store. Finishing the truncation at the next
start would not have been enough, because the rollback can follow the kill directly. The copy of the whole segment leaves only states that 0.3.0
accepts, and recovery needs no rule for overlapping segments. `TestInterruptedOpenLeavesNoBatchInTwoSegments` fails each operation of `Open` in turn.
