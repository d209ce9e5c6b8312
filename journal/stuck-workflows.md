# Finding stuck workflows

The alert on parked workflows watched a counter, so it ended after 15 minutes while the workflows stayed parked. The status knew nothing of them,
of failing sinks or of missing workers. A list of 40,000 partitions took 16.6 s.

## A problem that lasts as long as its cause

| Option | Decision |
|---|---|
| Durable counters in each partition | Earlier releases do not maintain them, and a discard makes them wrong for ever |
| Each new primary scans its listing | A read of every workflow's entry after each failover. Used only below cluster version 3 |
| "A delivery failed in the last minute" | The first design for effects. An effect that ends its worker waits for up to an hour |
| **A cursor on the first stuck entry, and a marker in the schedule** | Chosen. A healthy partition has no marker and reads nothing more. The scan corrects a stale marker |

The price is that the status counts partitions, not workflows. After a failover a problem is absent until the scan has found its entry, or, for a
missing worker, for 3 s; the alert's range of a minute covers that. A partition with stuck effects reads up to 8 outboxes a second while its cursor stands.

An outbox is stuck after 5 failures, because a failover fails a transfer once or twice. Behind a long queue the fifth attempt can be far away, so one
failure is enough after 64 consecutive failures of its sink.

A healthy step that changes the control record gains three comparisons. 30,000 messages with their steps in the package's test fixture took, alternately on a
busy machine, 0.46, 0.62, 0.61 and 0.50 s of CPU before, and 0.72, 0.64, 0.45 and 0.55 s after, with 37 allocations each in both. That noise would hide
a small loss. `BenchmarkStep` was the wrong tool: it covers only the SDK.

## The lag of a deleted workflow

A queue's cursor is only a lower bound, and a queue without a worker never read the schedule. The lag was thus the age of a deleted entry. Such a
queue now seeks its first entry before it waits, and again after a cancel, a retry or a purge.

## The list

The time was 40,000 serial round trips, each with a quorum round. One request for each node would need its own handling of moved primaries.
Asking only the nodes that report a problem would make the list depend on heartbeats. The client now prefetches up to 256 partitions, and fewer when
the density so far predicts a full page. Tokens and order are unchanged, and every list gains.

`keelson dev` with 3 nodes, 40,000 partitions and 100 workflows; the nodes and the CLI shared 4 cores of a machine with a load average of 80. Alternately:

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `workflow list`, serial | 12.45 | 12.19 | 14.10 |
| `workflow list`, with prefetch | 0.68 | 1.40 | 1.46 |
| `workflow list --stuck` | 0.95 | 1.77 | 1.46 |

With 1,000 stuck workflows (`TestStuckWorkflowsAreReportedListedAndRetried -full`, one run, partly beside the simulator on those cores), five lists took
1.2 to 2.9 s. The two bulk retries took 1.3 and 3.4 s with their list; the latter exceeded the test's 3 s. `--stuck` scans the schedule and the listing,
so it grows with the workflows. Two million were not measured.

The listing has a flag for dead letters, because a read of each control record would be a random read for each workflow. An earlier release would
leave a stale flag, so it is written from cluster version 3 on. A workflow whose dead letters are older gets it with its next change of status.

## Audit

The table of a native request is known only under its shard's lock, so the shard queues the record and a goroutine logs it. A full queue refuses a
destructive call. Denials are rate-limited instead, since any reader can cause them at the full request rate.
