# A restored manager issued a number twice, and a returning node overwrote newer writes

An independent test of restores found it twice: with one machine's snapshot of a node and a manager member, and with a copy of a stopped cluster from which one node was left out. Counters that were acknowledged after the restore fell back once the third node returned and got primaries. With three lost failovers, the lost history won the rebuild that the status asked for, and the current replicas were quarantined.

**Cause.** Log matching and the forks compared only numbers and indexes, and the restored manager issued the next numbers again. After a restored clean stop there was no fork at all.

**Fix.** A fork skips numbers and has a random ID, and a failover that rests on the manager's record of a clean stop records one. [The design](../manager-rollback.md) has the options and what is left.

**Tests.** `TestRestoredManagerReusesNoNumber`, `TestRestoredCleanStopRecordsFork`, `TestSkipHidesNoRollbackOfManager`, `TestRestoredManagerPromotesNoUsedNumber`, `TestHigherPromiseNeedsRebuildOnlyInSameHistory`, `TestReplicaWithOtherForkOfSameNumberIsQuarantined`, `TestPrimaryOfLostHistoryChangesNoReplica`, `TestSourceCoversNoCommittedForkThatItLacks`, and the simulator's `snapshot` family. `TestFailoverAfterCleanStopsRecordsNoFork` asserted the missing fork. It was replaced, and came back once [a restored clean stop ended no doubt](restored-clean-stop-cancels-suspicion.md#a-snapshot-of-a-clean-stop).
