# A request is a delayed message that its result replaces

## The problem

A trial application built a payment and a container on effects and timers. A sink had no result, so it sent one back with a client, and
the obvious version retried forever once the workflow had completed. A timer could not withdraw an effect: in a provider's outage
an authorization succeeded 11.7 s after its timeout, and the void waited behind it in the same outbox.

A step needs to ask, and to get exactly one reply step, with no attempt after the timeout.

## Where the open request lives

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A new kind of record with its own queue | Needs a second copy of permits, budgets, the confirmation of the primary, backoffs and the isolation of lost workers; and new rules for purges, discards, reindexing and splits |
| A timer, and the result as an inbox message | Two records can then reach a handler, so "exactly one" rests on deleting one with the other on every path. A full inbox would block a result |
| A timer with a reserved name | A workflow that ends would have to copy up to 1,000 replies of 1 MiB to dead letters in one entry |
| **A delayed message to itself, due at the timeout, whose content the result replaces** | |

One step consumes one record, so exactly-once is the timers' existing guarantee. Delayed messages already outlive `Delete`, become dead
letters in place, keep their length across a step of the clocks, and move with their key. Purges, backups and splits needed no line.

A request to a sink gets an outbox of its own, named after the record. That is all of "requests do not wait for each other". A request to
a workflow stays in the ordinary outbox, because the receiver's deduplication needs one order for each sender.

## Decisions

- **The timeout is checked against the clock, not against the reply step.** A parked workflow, a paused table or a missing worker delays that step,
  and must not extend the attempts. The check runs again after the quorum has confirmed the primary: without that, seed 95 of `-focus request` had a late attempt.
- **A receiver compares the steady time.** A date would move with a step of the clocks, and a remaining duration would grow by the time in transit.
- **A receiver's error is the reply,** as for a call. With retries, one misspelled method in a container would park 500 shipments.
- **A reply carries the request's key besides its name.** The name has a log version, which a rollback reuses.
- **A result after the workflow's end goes into the dead letter.** An operator who cancels a payment needs to see that it was authorized.
- **An output that is too large is a failed attempt,** and no permanent failure: the provider has acted, so "failed" would be a wrong answer.
- **The timeout's step deletes the outbox.** Otherwise a request to a sink without a worker would stay listed as stuck.

## What went wrong

- The first version stored a receipt for every message of a call, because it read the step's call after the answer had released it. An existing test of receipts found it.
- The oracle's first violations, in 3 of 300 seeds, were its own: it read a responder before the last request had arrived. It now reads all states twice.
- The mutant that ignores the reply's key survived a test that put the wrong reply and the right one into one transfer. The later write hid the earlier one.
- The timeout first bounded when a node sent an attempt, and not when the sink began. With a timeout of 1 s and a worker stopped for 2.5 s, the sink began 1.5 s late
  with a live context, in 5 of 5 runs; a stopped node did the same once in about 63,000 attempts. The simulator checks only the sending.

## The deadline on the worker's clock

| Option | Verdict |
|---|---|
| A date | Trusts the worker's wall clock. One that is ahead fails every request, and one that is behind gives no bound |
| The worker learns the node's clock from pings | The wrong direction: a delayed ping makes the node's clock look earlier, and so the deadline later |
| The worker asks the node before each attempt | A round trip for each attempt, and the answer can be held in transit too |
| **The worker sends readings of its monotonic clock, and the node converts the deadline with the latest** | Chosen. A delayed reading makes the deadline early, and nothing makes it late |

An early deadline fails at most one attempt, because that failure carries a new reading. Keeping the best reading instead of the latest would need a bound on the drift.
The conformance suite stops workers and nodes while an attempt is in a socket. With the node's deadline left out, all four worker programs called the sink.

## Cost

The goal was that a request with its reply costs no more than a step with an effect and one more step. **It is missed.**

`bench/cmd/stepcost` measured the CPU time of three one-core nodes, without history, in µs. Each cell is the median and the range.

| Operation | Quiet machine, 6 runs | Shared machine, 12 rounds |
|---|---|---|
| A step | 31 (27 to 35) | 56 (46 to 82) |
| A step with an effect | 64 (59 to 72) | 141 (101 to 183) |
| A request to a sink, with its reply step | 177 (150 to 219) | 264 (178 to 465) |
| The same with an effect, a timer and a sink that sends its result | 215 (192 to 226) | 308 (248 to 373) |

That is 1.9 times the goal on the quiet machine. With history, the last two rows were 227 and 182, so a request is not shown to be cheaper than
what it replaces. A request to a workflow took 661 to 811 µs in three rounds on the shared machine, and a message with its step 322 to 352.

An eighth of that was a [spin of the event loop](step-cost.md). The rest of the profile is flat. The likely cause is the number of mutations:

| Log entry | Request to a sink | Effect and step |
|---|---|---|
| The step | 9 | 6 |
| The end of the delivery | 7 | 4 |
| The reply step, or the further call | 4 | 2 |

The eight further mutations are the timeout, which the goal had counted as one record. It has a record and an entry in the schedule, which
are written, moved and deleted, and a count in the control record. Three changes could remove seven; none was built:

| Change | Mutations saved | Price |
|---|---|---|
| The payload in the request record | 2 | An outbox without effect records, in the audit and the repair after a discard |
| Requests left out of the partition's effect count | 2 | The gauge of undelivered effects would omit them |
| The reply step runs on a result that is only in memory | 3 | A failover loses results that arrived in time, and each path on which the step waits or fails must store the result after all |

## The trial application, without its workarounds

The payment, container, support and feed scenarios ran on requests, history and a subscription, with one worker each in Go, TypeScript and Python for the same types.
A Python client drove them, beside 200 TypeScript callers whose calls shared batches. In 180 s, nodes were killed 12 times and paused 10 times, workers were killed 11 times
and paused 9 times, and 4 partitions split into 32. A checker of its own found no violation, and none in two runs of 100 s.

| Scenario | Count | Check |
|---|---|---|
| Payments | 5,467 | One reply for each request, with the key of all its attempts and of its history. None of 18,206 attempts began over 5 ms after its timeout, by the machine's clock |
| Containers of 500 shipments | 49 | The sum, one failed reply from a completed shipment, and 501 steps |
| Charges | 4,347 | Each key in the ledger leads to its request ID in the history, and has its metadata |
| Changes | 189,732 | Each value of each key, in order, after 2,074 duplicates were dropped |

The limits of requests, metadata, history and subscriptions were then tried at and beyond their values. One input was not refused: an item read with a key of 9 MiB closed
the worker's stream, so its step ran again until the call's deadline. Each SDK now fails the step.
