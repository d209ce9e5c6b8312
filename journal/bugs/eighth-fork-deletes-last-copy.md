# After eight forks, the last copy of lost writes was deleted

An independent test of restores lost 20 puts to a rollback, rebooted the primary seven times beside the silent holder, and replaced the holder. Its replica was deleted on its return.

**Cause.** A configuration kept 8 forks and ignored the oldest of a full list. No later fork conflicted with the holder's log, and a deletion or a reset compares nothing else.

**Fix.** A replica whose committed entries precede all recorded forks is quarantined unless its log can be compared with the primary's. The same holds for the deletion of a quarantined store. With 8 forks, that rule alone would quarantine an intact voter after eight ordinary reboots of its peers, so the list has 64 from cluster version 6 on. Dropping only the forks that no voter needs was considered, but no record says whether a voter has caught up between two forks.

**Cost.** Up to about 2 KiB in the configuration of a partition with 64 forks. An intact voter that has missed 64 forks (8 before the finalization), and has been replaced or is behind the retained log, is quarantined.

**Tests.** `TestLostWriteIsKeptAfterManyForks`, `TestCommittedEntryIsKeptAfterItsForkIsDropped`, `TestVoterThatHasMissedManyForksIsDeleted`.
