# A restore during a wrong step fired delays early

**Found by** an independent test of clocks. A standby cluster had accepted a wrong step of a day, restored a table, and corrected its clocks. A timer of 12 h fired after 37 s.

**Cause.** The restore compared the backup's sum of the steps with the cluster's whole sum, so the wrong step counted as time since the backup.

**Fix.** It uses the sum of the earliest date that may be right, without an unsettled step forward and with a pending step back. Timeouts of requests use the same offset.
`TestRestoreDuringWrongStepKeepsDelay` fails without that.

**Cost.** If the step was right, the restored delays are late by it, and at most by the time since the backup. `accept-time --settle` before the restore avoids that.
An unsettled outage still counts as elapsed, or each standby cluster that is started for a restore would have late timers.
