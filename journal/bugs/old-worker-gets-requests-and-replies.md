# A worker of 0.4.0 committed a declined payment as paid, and started requests after their timeout

Two independent tests of upgrades ran workers of 0.4.0 beside new ones. The old one ran the reply step of a failed request as a message of the same name, and 13 of 20 declined orders were paid.
As a sink it ignored a request's deadline, and billed 0.7 s after the reply step of the timeout.

**Cause.** The node chose a worker by the name of the method or the sink. Nothing told it whether that worker knows requests.

**Fix.** A reply step and a request to a sink go only to a worker that has sent `clock_us`. Every SDK has sent it in its first batch since requests exist, and none did before.
Without such a worker, the node fails the step or the attempt itself, with the worker's name and the remedy. The step is retried and parks as for an unknown method, and the request is retried until its timeout.

| Rejected | Why |
|---|---|
| A new field of the registration | Workers of 0.5.0 lack it, and would get no replies |
| The request waits for a capable worker | Waiting requests hold the sink's permits, so its ordinary effects would wait too, and the status would show no cause |

**Cost.** A worker on generated stubs that handles replies must send `clock_us`, also without a sink.

The first version asked for the clock at each task. The node forgets it when a connection ends, just before its shards do, so a capable worker could fail a step. It is now read at the registration.

**Tests.** `TestWorkerWithoutClockGetsNoRequestAndNoReplyStep` fails without the fix. `TestEndedConnectionDoesNotFailReplyStep` has the second case.
