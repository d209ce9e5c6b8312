# A lost worker costs time, and never parks a workflow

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

- A link that flaps for a time T delays work by up to about 1.5 T afterwards, unless an operator retries it.
- A message that ends its worker is never parked. It causes about 14 exits in its first hour, and one more for each doubling of the time.
- A call that ends its worker gets no final error, only its deadline.
- A step of 25 s beside a sink that ends the worker after 3 s waits until the jitter separates them. That took over 10 minutes for at least one of 20 seeds, so that test now runs for an hour.
- A `Run` function that ends its worker after over 30 s gets no backoff.
