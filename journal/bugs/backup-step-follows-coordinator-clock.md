# A backup took its pending clock step from one node's clock

**Found by** an independent test of [the fix for restored delays](restored-delay-ends-early.md), and by a reading of its cause.

**How it showed.** With the clock of partition 0's primary an hour ahead during a backup, an overdue message ran 30 s after the restore instead of at once.
With most clocks stepped forward and that one not, the backup lacked the pending step, so a restored delay would end early.

**Cause.** The summary's sum of the steps included only the lead of the coordinator's wall clock.

**Fix of the early delay.** The sum includes the larger of that lead and the manager's pending step (`TestBackupHasPendingStepThatCoordinatorClockLacks`).

**Fix of the late delay.** A lead that the pending step does not explain is checked with the manager. That returns the median of the samples that were
certainly taken after the lead was read, if a majority agrees within 1 s. `TestFastClockOfCoordinatorPostponesNoRestoredDelay` failed before, and
`TestMedianTimeIgnoresEarlierSamples` checks the selection of the samples.

**Cost.** Only such a backup waits: for the next heartbeats, or for 20 s without a median.

**Still open without a median** (`TestFastClockOfCoordinatorWithoutManagerPostponesNoRestoredDelay`, expected to fail), and below cluster version 4. With one of three nodes
down, and one of the others ahead, nothing tells which clock is right. The lead then counts, so a delay is late by at most the clock's error, the time
between the backup and the restore, and the delay that remained at the cut.

**Rejected.**

- The manager's step alone reaches a node up to two heartbeats after the clocks have stepped, so a delay could end early.
- Failing the backup without a median would stop backups while most machines are down, and risk data to avoid a late timer.

**Since release 0.5.0,** a backup reads no wall clock, and that test passes.
