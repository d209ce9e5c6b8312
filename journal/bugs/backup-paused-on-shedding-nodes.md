# A backup slowed to 1 MB/s on starved nodes that kept restarting (one cause fixed)

**Found by** the promise check on a loaded machine: in `LifecycleWithStorage`, a backup of 245 MB [took over 4 minutes](../promise-check-features.md#runs-before-the-last-fixes).

**Cause.** Backups share the pacer of copies, which pauses for 2 s after each chunk in the first minute of an overload. Each restart, and each gap between shed requests, starts that minute again.
The pause makes a copy's receiver choose another source. A backup has only the primary, so it just waited. The pacer alone reproduces the rate; the run itself was not traced.

**Fix.** Backups, verifications and restores take no such pause. They still fall to the lowest rate, 8 MiB/s a node.

**Cost.** Up to that rate continues in the first minute of an overload, as it did after that minute. The effect on the goodput was not measured.

**Still open.** With this fix, `LifecycleWithStorage` ran twice on 3 cores that it shared with the whole CI, at load averages of 90 to 200. One run passed. In the other a backup
again exceeded 4 minutes, and a repair its 2 minutes. That job changed its runner 9 times, and twice found that a primary's log did not continue its objects. In the run that passed,
the repository grew by 0.8 MB/s during the faults. So the pause was not the only cause. Neither the lack of CPU time nor the repeated work was isolated. A later trace found [two](backup-read-feed-backlog.md) and [a third](backup-lost-its-log-within-a-round.md) further causes.

**Test.** `TestBackupOnSheddingNodeKeepsMinimumRate`.
