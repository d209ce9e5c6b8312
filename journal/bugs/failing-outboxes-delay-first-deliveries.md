# Thousands of failing outboxes delay healthy ones

An independent test of the clients found two cases. While a sink refused the effects of 15,000 workflows, others waited 30 to 39 s. After 160,000 messages, some of them for partitions without a quorum,
messages between available partitions took up to over 60 s. Nothing is lost.

**Cause.** One sink, or the messages for one type, have one queue in each partition and one set of slots on each shard. A new outbox waits behind all overdue retries, and their failures pause the whole pool.

These were considered, and not built:

| Design | Why not |
|---|---|
| A new outbox passes the queue while a slot is free | Under load, new outboxes would starve the queue. New ones that fail would soon hold those slots too |
| Only first failures pause the pool | It ends the protection of a sink that is down, and transfers that time out still hold the slots |
| A queue and slots of their own for retries | It would work, but changes the schedule's format. There was no time to test that across an upgrade |

**Fix.** [retry-queue.md](../retry-queue.md) builds the last one without a change of the format.
