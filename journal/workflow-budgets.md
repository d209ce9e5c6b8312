# Budgets and blame for workflows

## Problem

One budget of 4 MiB covered all tasks of a worker, and none of its item reads. Work asked for it after its load, and lost the rows if it had to
wait. So a hanging sink stopped other tables, 400 reads of 1 MiB overflowed the connection, and each result made every waiting message load again.

## Reserve, then load

Each member of a pool now has budgets for calls, messages and reads. The difficulty is that a size is known only after the load.

| Option | Why not |
|---|---|
| Keep a loaded message in its instance | A call can move a timer or cancel the workflow meanwhile, and the state has the same problem. |
| Remember the size from a first load | Every message is read twice. |
| Store sizes in the control record | It needs a new format, and does not help older records or reads. |
| **Reserve the size of recent work** | |

The estimate rises at once and falls by a quarter. If it was too low, the work waits again after its load. The method of a message selects the
worker and is in the row, so a workflow is now activated first and moves if its worker lacks the method.

The budgets do not add up to a bound on the connection's queue, so work also waits while that is long. The shard polls it each millisecond.
Credits in the protocol would have excluded the released SDKs. A worker's queue no longer draws on the clients' shared output budget, which
clients that do not read could exhaust.

Waiting calls use a dynamic threshold, as shared-memory switches do: a table may take what it leaves free, and a type likewise within its table.

## One receiver

Transfers to a type shared 2,048 slots, a queue and a pause after 64 failures. A pool for each receiver would have made the slots unbounded, and
postponing each entry costs a log entry. Instead the pool's queue passes over the entries of a receiver that has 16 transfers, and that receiver
gets a cursor of its own over the same entries. The limit is for each partition, so a partition without a quorum holds no other's turn.

## Progress of a sink

A progress message would have been exact, but a partial result already exists and old nodes accept it. The SDKs answer after a second. For older
workers, the node starts again with one effect after a timeout, and doubles.

## Who ended the worker

| Option | Why not |
|---|---|
| Jitter the retries | A healthy handler of a few seconds still overlaps every exit. |
| Each shard retries one suspect at a time | The suspects of other shards and nodes run on the same worker. |
| Isolate after the first loss | An ordinary crash with 10,000 steps in progress would run them all in sequence. |
| **The worker limits suspects: no limit, then 64, then 1** | |

A limited task asks the node before it starts, because a notification can die with the process. Only started tasks advance, and the culprit is in
every loss, so it is never behind a healthy step. A message costs 6 exits and a call 4.

Sinks and `Run` functions were left out at first, so one that ended its worker did so for ever, and could park a slow message. They cannot hold a limit
until they end: a `Run` function never does, and 2,048 hanging deliveries would hold the limit of 64 for a quarter of an hour. They are therefore suspects
for their first 2 s only. A `Run` function is parked after 6 exits. An effect is never given up, so its backoff grows to an hour: 9 exits in the first
10 minutes. One that ends its worker later than 2 s after its start is still not identified.

## Many types

Finding a queue searched a slice, and each sweep visited every pool. One partition in memory, on a heavily loaded machine:

| Types | Failover before | After | A second of sweeps before | After |
|---|---|---|---|---|
| 10,000 | 2.8 s | 62 ms | 3.9 ms | 0.14 ms |
| 40,000 | not finished in 80 s, with the setup | 251 ms | | 0.25 ms |

`Send` also has a limit now. Messages from steps do not, because a refusal would only move the backlog to their senders.

## What remains

Handlers that called workflows of their own type shared one budget with them, and waited until their timeout. Budgets and waiting calls are now
counted for each method. A method that called itself on other workflows still had the problem.

| Option | Why not |
|---|---|
| A depth in each call | It needs a field in the API, and a context that every SDK passes on. |
| Refuse a call that has waited for 1 s at a full budget | Five slow handlers with inputs of 1 MiB would cause errors. |
| **A call never waits for running calls; at a memory limit it is refused** | |

The limit on waiting calls already bounds their inputs, and a new one of 64 MiB their states. The client retries a refusal, which would be the same deadlock, so it is final once
the method has made no progress for 2 s. A true cycle, in which a workflow waits for a call to itself, still ends only at its timeout.
