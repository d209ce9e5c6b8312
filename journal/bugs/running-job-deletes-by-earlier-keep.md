# A running job deleted backups by the `--keep` of a replaced schedule

**Found by** an independent test of the backup commands.

**How it showed.** An operator corrected `--keep 7s` to `7d`, or ran `backup unschedule`, while the schedule's first job ran. The job then deleted all 5 earlier backups.

**Cause.** The job copied `keep_seconds` at its start.

**Fix.** A change of the schedule raises the value in a running scheduled job, or clears it if the schedule leaves that URL. The job confirms the value, and that it
has not been cancelled, before it deletes each summary.

**Cost and limit.** One commit for each deleted backup. One deletion that is already under way can end after the command.

**Test.** `TestChangeOfScheduleAppliesToRunningJob`.

**Since release 0.5.0,** the runner commits the ID of the backup that it deletes, and a change of the schedule completes that deletion (`TestNoBackupDisappearsAfterUnschedule`).
