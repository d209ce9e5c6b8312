# A restore succeeded, and its table never served

**Found by** a reading of the code, and shown on real processes.

**How it showed.** The manager had a slow disk, and another table's settings kept changing. It lost its disk just after a restore job had succeeded.
After `manager rebuild` the table refused every request with "the restore is not complete", and no job was running.

**Cause.** The job succeeded once the manager had committed `FinishRestore`. Until a store list or a configuration has the new settings, only the
manager does, and a rebuild recovers the earlier ones. The command's wait for outdated partitions then found none.

**Fix.** The job repeats `FinishRestore` each second until its term ends, and succeeds only in a term whose configuration has the new settings.
The command also fails if the table is still being restored after its wait.

**Cost.** With `--wait=false`, the status shows the success one reconfiguration later.

**A wrong guess.** A slow disk alone does not show it: the next store list is usually in the same commit. That list waits only while an earlier one is unconfirmed.

**Test.** `TestSucceededRestoreServesAfterLossOfManager`.
