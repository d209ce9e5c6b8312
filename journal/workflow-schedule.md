# Timers, inboxes and outboxes in storage

## Problem

Two million idle workflows with timers may cost no memory or CPU, 100,000 timers can be due in one second, and a new
primary must find all pending work without reading every workflow. A sink that is down may delay only its own effects.

## Options (on paper)

| Option | Why not |
|---|---|
| A timer wheel in memory, loaded at failover | Memory for each timer, and a failover that reads them all. |
| One index for each partition, by due time | Work for a type without a worker, or for a failing sink, stays at the head and fills every window. |
| Move a due timer to the inbox, then run it | Two log entries for each timer, and a cancellation can come too late. |
| One index lane for each type, sink and destination type; the step itself consumes the timer (chosen) | A new primary needs one seek for each lane. |

A lane in memory is a single key, the first one still to be visited. A new entry lowers it and a scan raises it, and a lane
without entries does not exist. Visiting an entry twice is harmless, so nothing has to remember what was visited. A backoff
is the move of an entry to a later time. Scans start at the cursor, so they do not pass the tombstones of finished work again.

## Sequence numbers and idempotency keys

A counter in the workflow would restart after a deletion, or would have to outlive it. An effect is instead numbered by the
version of its log entry and its index in the step. That is unique forever, rises across forced recoveries, and costs no
record. The numbers have gaps, which is safe because a sender always transmits from the head of its outbox. The receiver
keeps the last number of each sender. Numbering by pair of partitions would bound those records, but one full inbox would
then block all messages between two partitions.

## What went wrong

- Each shard bounds the work of a type with 2,048 slots. A review found that a partition without a quorum could hold them
  all, waiting for confirmations, and stop the timers of healthy partitions. The sweep now takes back the slots of a stalled
  primary (`TestPartitionWithoutQuorumBlocksNoOther`).
- The first full run reported 0.19 cores for three idle nodes. The guess was compaction. A profile of a similar cluster showed
  63% of the time in the runtime's scavenger, started by the forced collection with which the test measures the heap. The
  test now measures CPU first.
- Steps pipeline on uncommitted state, and only the arrival of a request checked the primary's capacity. A review found that
  a long inbox with a 1 MiB state could run gigabytes ahead of the disk. A step now waits while its partition has 8 MiB of
  uncommitted steps (`TestPipelineWaitsForCommits`).
- Three full-size tests failed while they generated their load, because the client gives up after a second of shedding. They
  now repeat a shed call, as the API tells callers to.

## Measured

`go test ./test/workflows -full -run Timers`, three nodes, 48 partitions, two workers. All three runs were on a shared
machine with a load average of 110 to 420. The caches are full after the first million workflows, so the second million
shows the cost of an idle one.

| Run | Heap of an idle workflow, on all replicas | Cores of all nodes: empty / 1 million / 2 million |
|---|---|---|
| 1 | 9.4 bytes | invalid (see above) |
| 2 | 2.2 bytes | 0.026 / 0.042 / 0.030 |
| 3 | 0.7 bytes | 0.042 / 0.058 / 0.067 |

Run 3 fails the test's limit of 0.03 cores, which the empty cluster already exceeded. The workflow engine has no work then but
one comparison for each lane every 30 s. An earlier profile showed the store still writing rows back half a minute after the
load, which may explain the difference; it has not been measured on a quiet machine.

100,000 timers due within one second, from the first due time to the last step. Each fired once, and none early.

| Run | Undisturbed | SIGKILL of a node 300 ms in | SIGSTOP of a node 300 ms in |
|---|---|---|---|
| 1 | 1.13 s | 1.66 s | 1.27 s |
| 2 | 1.00 s | 1.32 s | not reached |
| 3 | 1.32 s | 1.84 s | 1.66 s |
