# During a deployment, tasks went to workers that could not run them

An independent test of workflows added `SetRun` to a type, one worker at a time: 16 of 24 residents were parked by the old worker. With 44
nodes, up to 63 of 200 calls of a new method were aborted although a worker had it.

**Cause.** The choice of a worker ignored the Run function, and a step on an old worker cleared `resident`. A node asked for a further worker
only if it had none for the type, and a worker connects to at most 35 nodes.

**Fix.** A Run task goes only to a worker that has one. Until there is one, the workflow runs its steps and stays resident. Clearing the flag
when no connected worker has a Run function would have been a guess: the only new worker may be restarting. A discovery request now names a
method or the Run function, and a step waits for four rounds of it. Waiting without a limit would have turned a misspelled method into a timeout.

**Cost.** Beyond 32 nodes, a call of an unknown method fails up to about 1.5 s later. After `SetRun` is removed for good, its former residents
stay in memory until they end.

**Tests.** `TestRunGoesOnlyToWorkerThatHasIt`, `TestResidentRunsStepsWhileNoWorkerHasRun` and `TestNewMethodWaitsForDiscoveryOfWorker` fail without
the fix. `TestDiscoveryInvitesOnlyWorkersWithTheHandler` covers the requests. Some tests had sent Run tasks to workers that had not registered a Run
function; theirs now do.
