# A paused table with pending effects counted as healthy

**Found by** an independent test that followed the manual, on real processes.

**Symptom.** A table was restored, and nobody ran `table resume-workflows`. It acknowledged charges and delivered none, while the status had no problem and `workflow describe` said `running`.

**Cause.** No problem covered a pause.

**Fix.** A paused primary that has a message, timer, resident or effect reports it, as the problem `workflows_paused` with the command that ends it. `describe` and the dashboard
show the pause, and the restore says that the table has no schedule and no subscription. A warning for every paused table was rejected, because a restored table without workflows needs no action.

**Cost.** None measured; one branch when a control record is saved.

**Test.** `TestPausedTableReportsPendingWork`.
