# A lost worker costs time, and never parks a workflow

[A later change](bugs/lost-workers-verdict-and-delay.md) parks a message that keeps ending its workers, and bounds the delay after a crash loop.

## Problem

Release 0.4.0 isolated a task after three losses of its worker, and took a further loss as proof that the task had ended the worker. It then stored `aborted`
for a call, or parked the workflow. A link that was down for 1.2 s and up for 0.8 s, for 30 s, parked an idle resident in 3 of 3 runs, and aborted a healthy call
for good: its request ID returned the error afterwards. No process had exited. Three earlier fixes had each narrowed the same inference, the last one with *suspects*
and a notice in the worker protocol. A `Run` function that ended its worker after 2 s was still never stopped.

## Options

| Option | Verdict |
|---|---|
| A process ID in the registration, so that a returning process clears its losses | Fixes the link only. A worker that is killed from outside still parks workflows, and old workers send no ID |
| Backoff alone, without isolation | In a model, 100 culprits starved healthy steps for over an hour |
| Isolation, then a backoff without a limit, and no verdict | Chosen. A wrong attribution costs time, so suspects are unnecessary |

## Design

- From the fourth consecutive loss on, the backoff is 2 s, doubling, plus up to half as much again. Losses and handler errors restart each other's count, so a loss never
  contributes to `MaxAttempts`.
- **The control record stores the age of the loss, not the end of the backoff.** The first draft stored the end. A primary of 0.4.0 drops a queue whose next wake entry is
  over a minute away, so that would have needed a new cluster version, a marker and a scan. With a due entry, every primary loads the workflow, computes the end from a
  hash, lists it as stuck and keeps it in memory. No stored field is new. A backoff in memory alone was rejected: each failover would cost four exits for each culprit.
- **A call that must wait is refused with `unavailable`,** and its client repeats it. Holding it in the queue needed an expiry timer, and let one call block all others of its workflow.
  The primary remembers losses by a hash of workflow, method and input. That also replaced the exception for lost calls in the wait for a worker.
- A commit does not clear the losses of a `Run` function. Otherwise one that commits and then exits would stay at 2 s forever.
- **Isolated `Run` functions and deliveries start in groups** that double while the process survives. Each holds the isolation for 2 s, so 1,000 residents used to need 33 minutes
  after any crash loop or flapping link. They now need ten groups. This is acceptable only because a wrong attribution is cheap.

## Results

| Case | 0.4.0 | Now |
|---|---|---|
| Flapping link for 30 s, real processes | parked | commits 14.6 and 16.1 s after the link is stable (two runs) |
| A `Run` function that ends its worker after 3 s, beside 10 healthy ones, for an hour of test time | no backoff | 12 to 14 exits, and only the culprit is stuck. Without the count of late losses: 878 |
| The last start of 1,023 isolated residents | 2,044 s (computed) | 18 s |

## Costs

- Workers that are killed or stall again and again for a time T delay work by up to about 1.7 T afterwards, unless an operator retries it. So does a flapping link to a worker of 0.4.0.
- A message that ends its worker is never parked. It causes about 14 exits in its first hour, and one more for each doubling of the time.
- A call that ends its worker gets no final error, only its deadline.
- A step of 25 s beside a sink that ends the worker after 3 s has up to six backoffs. Release 0.4.0 gave it none.
- A `Run` function that ends its worker after over 30 s gets no backoff.

## Independent test and second reading

A random application ran on four nodes and three workers, and a checker replayed every step, message, timer and effect. No run had a violation or left a parked workflow. Each row is one run, at a load average of 400.

| Fault | Steps | Last backoff ends, after the fault |
|---|---|---|
| Flapping link for 70 s, workers of 0.4.0 | 11,675 | **52 s** |
| The same with the rule below | 10,626 | 2.5 s |
| Crash loops of workers of 0.4.0, crashes and moves of primaries, for 50 s | 23,207 | **50 s** |
| Crash loops, while nodes alternate between both releases | 19,037 | 2.3 s |

**A flapping link is an ordinary fault, and missed the 30 s.** A worker now registers with `follows_link_failure` if its previous stream to the node ended while the process ran.
The loss of such a stream counts against nothing. A culprit ends that process once without being counted, and is counted on the next.

| Option | Verdict |
|---|---|
| Cap the backoff at 30 s | A culprit would end a worker twice a minute for ever |
| Take `retired_task_count` as the evidence, which old workers send too | It is 0 while the work waits in a backoff, so the doubling would continue |
| Any surviving process | A TypeScript handler that blocks the event loop ends the stream and survives. It would never be isolated |
| A process that survived without a stall of 600 ms | Chosen |

Workers that are killed from outside remain equal to a culprit's.

**The late-exit tests had been weakened** from 10 minutes to an hour. The cause was a real tail: the healthy step and the culprit drew from the same range, so each doubling separated them only by chance.
A step now waits 1.625 to 1.656 times the base, between two consecutive ranges of the others. The tests run for 10 minutes again, with 100 seeds instead of 20, and allow six backoffs.
A first choice of 1.75 to 1.875 needed seven or more, because the step's count can be one behind the culprit's. The old check of no failed step cannot return without suspects.

**One effect in the first retry** costs about one more round trip for each doubling, and no effect or order. Accepted.

**Assumptions.** Neither was refuted. In Go, storing every zero on any change would freeze a default that a step has only read, which is the same error in the other direction. TypeScript can observe
assignments, and does, outside the exceptions in the guide. For business keys, the evidence of an earlier use is only in the sink.
