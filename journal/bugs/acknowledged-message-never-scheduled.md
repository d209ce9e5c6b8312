# An acknowledged message never ran after a deployment had removed `SetRun`

An independent test of workflows removed a type's Run function, called a former resident, and sent it a message while the worker
restarted. The message was still in the inbox after 75 s, and nothing reported it.

**Cause.** The Run task failed on the new worker. The call then cleared `resident`, but not the Run function's failures, so the
workflow kept a wake entry that the schedule's cursor had passed. `commitMessages` assumed that the schedule would visit any
existing entry, and unloaded the workflow.

**Fix.** `commitMessages` schedules the entry unless the instance is busy, and so advances by itself. That is one comparison of
keys if the cursor has not passed it. The failures of a Run function that no longer exists are cleared at the workflow's next
visit, which also repairs the records that 0.3.0 has stored.

Clearing them in the step looked simpler. But calls run in a parked workflow, and `retry` resumes only one that has failures.

**Test.** `TestMessageRunsAfterFailureOfRemovedRunFunction` sends no task without the fix.
