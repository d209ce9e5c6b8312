# A purged workflow's message stayed on its sender's nodes

**Found by** an independent test of the core. After the purge of a shipment, the payload of a message to it was still in the WAL of the nodes of the
feed that had sent it, with `keelson_erasure_pending` at 0.

**Cause.** The sender's outbox had a copy. Its delivery ends with an ordinary delete, which starts no erasure, and a purge acted only in its own partition.

**Fix.** The purge stores a job for each recorded sender, and repeats its request until the sender has logged a range deletion of the outbox's delivered
sequence numbers. A pending message may have arrived without an acknowledgement, so the outbox records its tail, and erases the messages below it at
their delivery. Release 0.3.0 would misread the job, so it needs cluster version 4.

| Rejected | Why |
|---|---|
| A periodic pass on every node | Covers the WAL, but no entry that was flushed before its delivery. Each round copies the logs that a backup holds |
| Erase the files that may hold a deleted outbox entry | The filters name a key's prefix, and have false positives, so a busy sender would rewrite its base run every hour |
| The purge waits for the senders | One unavailable partition would fail the purges of all its receivers |

**Cost.** A request and a log entry for each sender, and an erasure pass on its nodes.

**Tests.** `TestPurgedMessageLeavesFilesOfItsSender`, `TestPurgeAsksEverySenderUntilItHasErased` and `TestSenderErasesPendingMessagesAtTheirDelivery` fail
without the fix.
