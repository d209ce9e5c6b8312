# A long verification delayed its own backups, and the jobs of other tables

**Found by** an independent test of [the full verification by scheduled jobs](scheduled-backup-inherits-decay.md), which caused it.

**How it showed.** With `--every 50s` and slow reads, backups were 73 s apart. The restore of a tiny table took 29 to 40 s meanwhile.

**Cause.** An intermediate backup was cut only after the round in which the interval had passed. The verification also occupied all transfer slots, for 3 s each time.

**Fix.** A job cuts if another round of the same duration would end too late. A table with half of the slots gets no further one while another waits.

**Failed attempt.** A check of the share before the wait for a slot changed little, because its result was stale when the slot became free. It now follows the acquisition.

**Cost.** Intermediate backups can be twice as frequent as the interval. A round that is longer than the interval still delays them.

**Tests.** `TestIntermediateBackupPrecedesRoundThatExceedsInterval` and `TestLongTransfersLeaveSlotsForOtherTable`.
