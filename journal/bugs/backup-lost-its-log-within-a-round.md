# A backup lost its log within a round, and compared its rows again and again

**Found by** the promise check. `LifecycleWithStorage` still had no backup after 4 minutes, once backups [skipped the feed's backlog](backup-read-feed-backlog.md).

**Cause.** A partition uploads its log once in each round, and then chunks for 3 s. These nodes keep 16 MiB of WAL, and wrote more than that in 3 s. The next round found
the log gone, and started to compare the partition from its first row. In a trace, one partition restarted 6 times in 45 s, and never got beyond 27 of its 48 chunks.
With the default of 4 GiB, the same needs a long round, as with many primaries on a node, or over 1 GiB/s.

**Fix.** A task takes no further chunk once its node's WAL has grown by an eighth of the retention since the task arrived. Rounds then get shorter as the WAL gets faster.
A node now logs each restart, which had been visible only in a patched build.

**Cost.** More rounds, and so more small objects, while the WAL grows by over an eighth of the retention in 3 s: 170 MiB/s by default. The effect on a backup's speed was not measured.

**Test.** `TestBackupKeepsItsLogWhileWALGrowsQuickly`. Without the fix, the base started again 2 or 3 times in each of 3 runs.

**What is left.** No log is uploaded while a job has no runner, which takes at least 5 s after a crash. A WAL that passes its retention meanwhile still costs a whole comparison.

**Wrong guess.** The test's first version wrote to another table, and passed without the fix: the backed-up partition was idle, and kept its few entries.
