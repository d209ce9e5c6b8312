# A sink or Run function that ended its worker after 2 s parked healthy workflows

[lost-workers.md](../lost-workers.md) has since replaced this fix, and closed what it left open.

workflow-budgets.md recorded that such a culprit is not identified. A reading of it against the promises added the consequence: a slow step is lost
in each of those exits, also in isolation, and is blamed.

**Cause.** Deliveries and Run functions counted against a concurrency limit, and as suspects, for 2 s only.

**Fix.** Work that has lost its worker twice after more than 2 s is a suspect. The worker reports an isolated task that runs beside one, and the loss of that task is no failure.
Its next attempt waits until the suspects have ended or run for 30 s. Either they end the worker without it, or it runs in isolation. A delivery with four such losses backs off,
with a jitter that separates it from those that were lost with it.

**Cost.** A message that does end its worker takes up to twice as many exits to be parked, and 32 s for each second one. A delivery that is slower than a culprit
is lost with it until their backoffs differ.

| Failed attempt | Why |
|---|---|
| A delivery holds its limit until it ends, at first among all tasks and then within its sink | Each hanging delivery delayed the next by 30 s: hanging-sink-blocks-isolated-steps.md, restarts-serialize-hanging-deliveries.md |
| A backoff of 35 s for a message that was lost beside a suspect | With many messages that end the worker, a healthy Run function would never reach 30 s, so none would be parked |

**Open: the Run function itself is not parked.** These were designed, and not built:

| Design | Why not |
|---|---|
| Stretch the 2 s to twice the observed time until the exit | If a leak ends the worker every minute, each Run function in turn is the only suspect, so all are parked. 1,000 residents take half an hour to start. |
| Stop everything else on the worker during a step's last attempts | It interrupts every resident, other tasks time out while they wait, and a handler that calls a workflow deadlocks. It does not find the culprit. |
| Blame no step while its worker has a Run function | A message that does end its worker would never be parked. |

A sound one has to withhold groups of healthy Run functions, on all nodes at once, and see the worker survive: to a node, a worker that is killed from outside looks the same.
A series of different calls or effects that each end the worker can still park a workflow, because none of them is a suspect at first. A parked workflow loses nothing, is reported, and
resumes at `workflow retry`.

**Tests.** `TestSinkThatEndsItsWorkerLateParksNoWorkflow`, `TestSinkThatEndsItsWorkerLateParksNoSlowWorkflow`, `TestRunFunctionThatEndsItsWorkerLateParksNoOtherWorkflow` and
`TestIsolatedTaskBesideSuspectIsReported`, which the TypeScript SDK has too, fail without the fix. The second one used to fail for another reason, because its step of 25 s had a
timeout of 5 s. `TestMessagesThatEndTheirWorkerLateAreParkedBesideHealthyRunFunction` has the culprits that must still be found. `TestRunFunctionThatEndsItsWorkerLateIsParked` is expected to fail.
