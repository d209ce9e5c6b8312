# A command reported the result of another table, or a change that was undone

**Found by** a reading of the code, and shown on real processes.

**How it showed.** While `backup create` waited, its table was dropped, created again and backed up to the same URL. The command printed "Created backup"
with the later table's backup. And `table pause-workflows` succeeded although the setting had been undone before any partition had it.

**Cause.** The waits poll by the table's name, and each table numbers its jobs from 1. The waits of `backup restore`, `table create`, `table set` and
`table set-replicas` only counted the pending partitions, of which there are none after a manager rebuild has lost the change.

**Fix.** A job has its table's ID. Each wait compares the ID, and afterwards the values that its command has set.

**Cost.** Of two overlapping commands that give one setting different values, the earlier can fail. A job that release 0.3.0 has started has no ID.

**Tests.** `TestCommandReportsNoJobOfLaterTableWithItsName`, `TestCommandReportsNoTableChangeThatWasUndone`.
