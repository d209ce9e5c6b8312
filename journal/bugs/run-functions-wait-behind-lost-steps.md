# After two early exits of a worker, `Run` functions waited behind the steps of another type

**Found by** an independent test of workers, on real processes.

**Symptom.** With 4,800 messages of 10 s, and two kills 1.5 s apart, 2 to 15 of 20 `Run` functions had started after 130 s.

**Cause.** In each SDK, steps, `Run` functions and deliveries shared one queue for each concurrency limit, and steps left it at 64 in 10 s.

**Fix.** Under a limit above 1, `Run` functions and deliveries have permits of their own. All 20 now start within a second. The limit of 1 must still isolate a step from them,
so there only one step waits in the common queue at a time, and the other steps wait behind it.

**Cost.** The third exit that a task causes can hit 64 steps and 64 groups, instead of 64 of both together. An isolated step can wait for groups that arrived after it, 2 s for each doubling of their number.

**Left.** An isolated `Run` function still waits for two isolated steps, and for one more after each group.

**Tests.** `TestRunFunctionsWaitForNoBacklogOfSteps`, `test_run_functions_wait_for_no_backlog_of_steps` and `run functions wait for no backlog of steps`.
