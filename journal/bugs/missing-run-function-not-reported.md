# Residents stopped without a report while no worker had their Run function

An independent test of the workflow fixes killed the last worker with `SetRun`, and left one without it. After 75 s, `status` had no warning and
`workflow list --stuck` was empty. No release has this bug: 0.3.0 sent the Run function to any worker, and parked the residents.

**Cause.** Both reports asked only whether the type has a worker.

**Fix.** The search for a Run function counts as a request for a worker, so `status` names it. The list also has each resident that needs a Run
function which no worker has, for one map lookup for each overdue entry.

**Tests.** `TestResidentWithoutRunFunctionIsListedAsStuck` and `TestMissingRunFunctionIsReported` fail without the fix.
