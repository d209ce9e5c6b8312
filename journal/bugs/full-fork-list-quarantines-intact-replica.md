# Clean reboots beside a stopped voter quarantine its intact replicas

**Partly open.** An independent test of the fixes for restored disks found it. One node stayed down while the two others were stopped, rebooted and started 9 times, or 66 times after the finalization.
It was replaced, and at its return all its replicas were quarantined, although their logs were prefixes of the partitions'. No write is lost, but an operator must delete them. Release 0.5.0 deleted them.

**Cause.** Two new rules combine. A promotion that [rests on a clean stop](../manager-rollback.md) records a fork, so the list fills without any loss. A replica that precedes a full list cannot be compared, and is kept.

**Fix.** A clean stop that the present leader has received [records no fork any more](restored-clean-stop-cancels-suspicion.md#a-snapshot-of-a-clean-stop). `TestFailoverAfterCleanStopsRecordsNoFork`.

**Left.** As many power losses still fill the list. Deleting such a replica could delete the last copy of lost writes. `TestIntactVoterThatHasMissedAllForksIsDeleted` is expected to fail.
