# A backup read the whole backlog of a subscription, and could stay at 0%

**Found by** the promise check, once its clusters that exceed memory had a subscription without a consumer again. In two runs of two of `LifecycleWithStorage`,
the first backup of about 200 MB had not ended after 4 minutes. One stood at 0% during the faults, and ended 2 s after a split whose staging had taken 59 s.

**Cause.** A build that logged each task and chunk showed two.

1. The feed's changes are at the start of a partition's range. A backup omits them, but read and paced them all: single tasks read 20 to 98 MB and uploaded nothing.
   Each loss of the log started that again. The backlog grows at its end, and a split stages a second copy, so the read can also never end.
2. Single chunks waited for 2 s. An [earlier fix](backup-paused-on-shedding-nodes.md) had removed the backup's own pause, but a copy's pause was stored in the reservation that both share.
   Beside one copy on a node that sheds requests, a backup got 0.5 MiB/s instead of 8.

**Fix.** A chunk that ends within a kind of record that backups omit continues after that kind. A copy's pause reserves no bandwidth.

**Cost.** A backup still reads up to one chunk of each backlog. A copy still pauses before each chunk.

**Tests.** `TestBackupSkipsBacklogOfSubscription`: before the fix, the nodes read 156 MiB for a backup of 1 MiB beside a backlog of 48 MiB. `TestBackupTakesNoPauseOfConcurrentCopy`.

**Wrong guesses.** The run first reported workflows that stayed paused, which looked like a lost `resume-workflows`. The test had only stopped its commands after the backup's timeout.
Next, the staging seemed to outrun `--log-retention`. Logs were lost, but each loss was expensive only because of the backlog.
