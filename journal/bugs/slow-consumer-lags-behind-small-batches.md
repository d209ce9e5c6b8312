# One failed delivery kept a slow consumer's batches small for minutes

**Found by** an independent test of the connectors. A Python consumer of 512 partitions took 30 ms for each call, at 300 changes a second. Its lag exceeded 90 s, and a short retention gave it a gap.

**Causes.** Both were in the node, so they applied to every SDK.

- The deadline of a start precedes the node's own by the delay of the worker's last clock reading, which is long if handlers hold the GIL. A refusal between the two counted as a handler's error: 17 did in the first 18 s.
- A failure cut the batch to half of the failed one, often to 1, and each success only doubled it. Behind a queue, each doubling takes one call from every partition. If that took over 30 s, each timeout also undid the doubling of the late success.

**Fix.** The node also compares the deadline with the worker's clock, which every SDK sends with a refusal. A success raises the batch to at least twice the changes that were recorded during that attempt.
That changes nothing for a consumer whose time is proportional to its changes and suffices, because fewer arrive during a call than it has.

Three nodes and the consumer shared three cores with other runs. Each figure is one run. A change can wait for two rounds of calls in any case.

| Python's call | One round | Before | After |
|---|---|---|---|
| Computes for 30 ms | 21 s | a lag of 89 s | 51 s |
| Holds a lock for 30 ms | 16 s | 85 s | 67 s, and 83 s on starved cores. Python's lock is unfair, so some calls wait for it twice and time out |
| Holds a lock for 80 ms | 41 s | 336 s after 360 s, and rising | at most 160 s, then 91 to 118 s |

In a model of the lock with rounds of 60 s, the lag peaked at 525 s before it recovered, and peaks at 262 s now.
Afterwards, with calls of 30 ms, Go reached 32 s and TypeScript 44 s. Go with a lock for 80 ms reached 133 s, and then stayed near 93 s.

**Wrong guess.** That the SDK's rule for late tasks starved some deliveries. The run with the computing handler had no timeout.

**Cost.** If a consumer's time is proportional to its changes, it stops at its cancellation, and it gets k times what it can handle, each success is followed by log2(k) further timeouts (computed).

An independent test then halved the throughput of an overloaded consumer with a timeout of its own, from over 1,080 changes a minute to about 540. The first success after a handler's error therefore only doubles the batch.

**Tests.** `TestSuccessAfterErrorOfHandlerOnlyDoublesSizeOfDeliveries`, `TestStartMissedOnWorkerClockKeepsSizeOfDeliveries`, `TestConsumerWithLongQueueHasBoundedLag` and `TestQueueInHandlersLeavesBoundedLag`.

## What is left

If a round takes over 30 s and the queue drops cancelled deliveries, as the SDK's does for handlers that compute, some partitions fall behind without bound: 224 s after 225 s in TypeScript, at 80 ms a call.
The partitions that succeed keep the queue just below the timeout, and their shards see no timeout, so they get no window. The others keep timing out, and halve their batches.

| Tried in a model of 120 partitions, with rounds of 60 s | Lag after 24 minutes |
|---|---|
| A random backoff of up to 10 s after timeouts, and a window that halves at most once in a timeout | 24 minutes. The backoff alone also failed on real processes |
| Also no smaller batch after a timeout | 18 minutes |
| Also no rule for late tasks in the SDK | 13 minutes |

So the successful partitions must wait. A pause after each slow answer would also delay consumers that have a slow dependency and no queue. A worker would have to report the time in its queue, which was not built.
`TestQueueThatDropsCancelledDeliveriesLeavesBoundedLag` is expected to fail.
