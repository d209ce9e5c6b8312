# A repeated restore said "already exists" for a table without a job

The promise check found it on a busy machine: a restored table did not serve for 4 minutes, and no node had logged its job.

**Cause.** From the logs: a `backup restore` had failed while its creation of the table waited at a paused node. The repeated command found the name free, the delayed creation then reached the manager, and the command's
own creation was refused. It reported `already_exists`, and nobody started the job. A further command would have resumed it. By reading, 0.5.0 has the same race.

**Fix.** After that refusal the node looks the table up again, and continues it if it comes from the same backup.

**Test.** `TestRestoreContinuesTableOfDelayedCreation`.
