# Two messages and a row of the manual misled the operator

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a refusal that needs `--full`, `backup create` added "Repeat the command to resume" | Every failed job got that advice | A job without a backup ID has claimed nothing, and gets none | `TestOneFullBackupContinuesAfterRollbackOfAllDisks` |
| `node upgrade` said that a partition needs a node for its quorum, and listed all voters as up | A leader relies on no voter before its inventory and its report of links, and the text omitted that | The blockers of an upgrade and of a drain name those voters | `TestBlockerOfUpgradeNamesVotersWithoutReports` |
| A quorum that was copied after SIGTERM waited for the third voter, against the manual | The manager had stopped first, so it had recorded no clean stop. The wait is right, because nothing else shows that the copy is complete | The manual gives the order | |
