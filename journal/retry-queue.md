# Failed deliveries have a queue of their own

## Problem

A sink, or the messages for one type, had one queue in each partition, and 2,048 permits on each shard. While a sink refused the effects of 15,000 workflows, the others waited 30 to 39 s.
On a full disk a failure cannot be stored, so failed outboxes kept their permits in memory, and 2,048 of them blocked the sink until there was space.

## Options

| Option | Verdict |
|---|---|
| A new outbox passes the queue while a permit is free | New outboxes starve the queue, and those that fail hold the permits too |
| Separate keys for retries in the schedule | Needs a new cluster version, and cannot record a failure on a full disk |
| A second cursor over the same entries, with a second pool | Chosen |

The first cursor reads each due outbox's control record, which a delivery needs anyway, and hands one that has failed to the second. The second visits every due entry. Its pool has
its own permits, budgets and pause. A failure that cannot be stored unloads the outbox, and the second cursor returns to the lowest such entry after 10 s. The schedule already did that
for damaged workflows.

## Results and costs

With 3,000 failing transfers, or 4,096 hanging retries after a failover, a first delivery starts within the 2 s that the test allows, or at once. On a full disk it starts within 2 s, and each of
2,049 failing effects has 3 to 7 attempts in a minute.

A retry is visited twice while the first cursor follows. A sink that is down now gets every first delivery, because only retries pause. The first delivery after any failure has one
effect, and the count doubles from there. That used to apply only after a timeout, which was recognized by the text of the stored error.
