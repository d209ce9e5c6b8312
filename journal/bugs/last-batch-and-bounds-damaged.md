# Damage to the last WAL batch and to `synced-bounds` lost a write

An independent test on real processes found it. One voter was down, and the other two acknowledged a put and lost power. On one of them, `synced-bounds` was deleted and a bit of the
last batch was flipped. With the other one silent, the partition served the old value after the 20 s that follow a reboot. Seven kinds of damage to the batch alone were all refused.

An invalid bounds record required nothing, because a power loss during its write can leave one. Without it, recovery knew neither the end nor the stamped range, and took the batch for torn.

Two fixes suspected the restart only if the bounds were invalid *and* the segment showed a trace of a batch. Each had holes, which second readings found:

| Case | Result |
|---|---|
| A zeroed first page without stamps, which looks like the stale content of a reused file | Loss |
| A truncated or deleted newest segment, or the log's first batch | Loss |
| One flipped bit in the record of the stamped range, beside a valid first record | Loss |
| A full copy-on-write file system refuses the write of the bounds, and the batch is acknowledged | Loss, after damage to the batch alone |
| Before finalization, nothing cleared the recorded doubt | Every later crash was suspected |

All but the first row come from reading the code.

**The root cause** was that an intact disk could lack valid bounds, so their absence proved nothing. Now it cannot, and **a log without valid bounds is always suspected**, at every cluster version.

| An intact disk lacked them | Now |
|---|---|
| Until the first batch was synced | They precede the first segment: one more sync in the life of a log |
| After a power loss destroyed their sector | All eight sectors of the page, which was written whole anyway, have the records |
| After a full disk had removed the file, to release segments | The release and the acknowledgement wait for the write. Only a copy-on-write file system refuses an overwrite |
| After a failed `open` or a transient read error | `Open` fails, as for a segment |
| In a log of 0.3.0 or earlier | `keelson-migrate` writes them |

Release 0.4.0 reads the first sector and zeroes the others, so a rollback leaves no stale copy.

| Rejected | Why |
|---|---|
| Stamps for the manager's WAL | They need finalization, and miss a truncation |
| A terminator page after each batch | 4 KiB more for each commit, and it misses a deleted segment |
| Two pages, written alternately | 0.4.0 would leave the second one stale |

**The cost.** A disk with sectors of 4 KiB that destroys one in a power loss can destroy all copies. That restart is suspected, like one with a [destroyed sector in its last batch](../one-sync.md#the-cost-in-availability).

`TestDestroyedPlainBatchWithoutBoundsIsDoubt` and `TestDestroyedSectorOfBoundsCostsNoRecordAndNoProof` cover the rule, and `TestManagerMemberWithoutBoundsAndLastBatchesLosesNoTable` runs it on real processes.
The original case also ran on a cluster that was upgraded from 0.4.0 and not finalized, with the batch zeroed and the holder silent for 30 s. Before the fix a get returned the old value. Now it waits for the holder,
returns the new one, and does so after a rollback to 0.4.0 too.

## Two more holes

A further reading reproduced both on real processes: a get missed an acknowledged put.

| Damage | Cause | Now | Test |
|---|---|---|---|
| The bounds are truncated to 100 bytes, and the last stamped batches are zeroed | The first record was valid, and a missing record of the stamped range meant an empty range | That record is always written, and a segment with stamps requires it | `TestTruncatedBoundsHideNoDamageToLastBatch` |
| After a clean stop, the bounds and the oldest segment are deleted | The restart was suspected, but the clean stop ended every doubt. It proves only the end of the WAL | A clean stop counts only with the bounds. The new file records their loss, so a crash before the admission does not erase it | `TestCleanStopProvesNoWALWithoutBounds` |

The second needs later segments that are consistent by themselves, as after a finalization and the creation of a table. In 5 of 8 such runs, and in both with an ordinary segment boundary, the node found entries without their start and quarantined its store.

| Rejected for the second | Why |
|---|---|
| No clean stop ends a suspicion | A directory that is moved after a clean stop would wait for every voter |
| Lost bounds are corruption once a segment has been released | One destroyed sector of 4 KiB would cost the node all its votes |

## The enumeration

`TestNoPairOfDamageHidesLossOfSyncedRecord` combines damage to the bounds with damage to a segment, in plain, stamped and just finalized logs. Its 11,320 cases found no further hole.
It fails for each of six mutants of the recovery, which include both holes above.

It omits a directory without any segment, which `Open` takes for a new log. On real processes, that node's store was replaced and no write was lost, after a clean stop and after a reboot.
A manager member needs no check of its WAL's start: without its checkpoint, it takes a new ID. That comes from reading the code.
