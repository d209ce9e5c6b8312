# A window for tasks that time out in a worker's queue

## Problem

A node sends up to 2,048 tasks of a type from each shard, and knows nothing of the worker's capacity. In a queue that is longer than the timeout, each task reaches the head
as it expires, so the worker is busy and nothing commits. Ten such timeouts parked a workflow. Handlers that hang also time out, but must neither slow the
others nor escape parking, and handlers that sleep need the full concurrency.

## Options

Only the last was built. The first three were rejected on paper or in a queueing model.

| Option | Verdict |
|---|---|
| A fixed number of slots in the worker | It limits sleeping handlers, and deadlocks nested calls |
| A window that shrinks on any timeouts | A mass hang would throttle healthy messages. In the model, budgets whose tasks all queued behind other nodes' still parked 501 of 3,000 |
| A concurrency limit for retries alone | Nothing parks, but first attempts keep flooding the worker until the whole backlog has failed once |
| A window for first attempts only beside slow answers, and always for retries | Chosen |

## Design

- **Slow answers tell a queue from a hang.** A queue yields answers near the timeout, or after it. A hang yields none, or a prompt answer to the cancellation.
- **A window starts only when most outcomes are timeouts.** A slow dependency whose latency is sometimes above the timeout would otherwise shrink it to 1.
- **It grows only on fast answers,** below a quarter of the timeout or near the shortest run since it shrank. It never probes up to a timeout.
- **Waiting retries hold no permit.** Beyond 2,048 they return to the schedule, at the cost of a write about every 45 s. A queue of retries in the schedule
  would avoid that write, but shares its entries with timers and first attempts.
- **A control record has no field for the kind of its failure,** so the text of its last error selects the budget of retries. That needs no new format.

The first version had no limit across a worker's budgets, except at a window of 1. With 48 budgets and one step a second, those without any answer stayed at 16 each,
and 180 of 480 workflows parked. Late retries now share a concurrency limit of 16 on the worker.
The second never parked a single handler that is always too slow if `MaxAttempts` was above 10: its own late answers looked like a queue, and its window expired during
each backoff. Beside slow answers, late retries now run at the lowest limit at once.

## Results

The engine with a modelled worker, a timeout of 30 s and a FIFO pool. No workflow parked in any of these.

| Messages | Budgets | Steps a second | Cancellation | Share of the capacity |
|---|---|---|---|---|
| 480 | 48 | 1 | observed | 99% |
| 3,000 | 12 | 40 | observed | 98% |
| 20,000 | 12 | 40 | observed | 99% (first version) |
| 192,000 | 12 | 400 | observed | 89% (first version) |
| 30,000 | 2 | 20 | ignored | 74% (first version) |
| 20,000 | 12 | 40 | ignored | 49% (first version) |

On real processes, three nodes and one Go worker on four shared cores worked off 200,000 messages in 437 s with default settings. The handlers held one of 50 connections
for 100 ms, so that is 91% of the capacity. 40,369 attempts timed out, all in the first 160 s. No workflow parked and no stream closed (one run).

## Costs

- A handler that ignores its cancellation runs the whole first wave for nothing. Only a slow start could prevent that, and it would delay healthy messages behind hanging ones.
- Hanging handlers park at 16 attempts for each timeout and worker: about 4 hours for 1,200, against 6 minutes (computed). A healthy message of their type that has timed out waits among them.
- Three alternating runs of `workflow`, `shipment-steps` and `large-value` against 0.5.0, and four of `BenchmarkSteps`, had overlapping ranges and equal allocations.
  The machine was busy, so a difference below about 20% would not have shown.
- Calls have no window, because their handlers may wait for each other.
