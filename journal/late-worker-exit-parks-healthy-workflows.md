# A sink or Run function that ended its worker after 2 s parked healthy workflows

workflow-budgets.md recorded that such a culprit is not identified. A reading of it against the promises added the consequence: a slow step is lost
in each of those exits, also in isolation, and is blamed.

**Cause.** Deliveries and Run functions counted against a concurrency limit, and as suspects, for 2 s only.

**Fix, for sinks.** A delivery has a timeout, so it can hold its limit until it ends. The earlier objection was that 2,048 hanging deliveries would
occupy the limit of 64 for a quarter of an hour. They therefore have a limit of their own, 32, and share only the limit of 1 with steps. The worker
and the node each announce this, because a node must not blame a delivery that an SDK of 0.3.0 has not isolated.

**Cost.** After three exits in a row, up to 32 hanging deliveries for each exit could delay an isolated step by 30 s each.
hanging-sink-blocks-isolated-steps.md removes that cost, and a part of this fix with it.

**Open, for Run functions.** These were designed, and not built:

| Design | Why not |
|---|---|
| Stretch the 2 s to twice the observed time until the exit | If a leak ends the worker every minute, each Run function in turn is the only suspect, so all are parked. 1,000 residents take half an hour to start. |
| Stop everything else on the worker during a step's last attempts | It interrupts every resident, other tasks time out while they wait, and a handler that calls a workflow deadlocks. It does not find the culprit. |
| Blame no step while its worker has a Run function | A message that does end its worker would never be parked. |

A sound one has to withhold groups of healthy Run functions, on all nodes at once, and see the worker survive. A series of different calls that each end
the worker has the same effect, because each starts without a limit. A parked workflow loses nothing, is reported, and resumes at `workflow retry`.

**Tests.** `TestSinkThatEndsItsWorkerLateParksNoWorkflow` and `TestDeliveryHoldsItsLimitUntilItEnds` fail without the fix; the TypeScript SDK has the latter too.
`TestRunFunctionThatEndsItsWorkerLateParksNoOtherWorkflow` is expected to fail.
