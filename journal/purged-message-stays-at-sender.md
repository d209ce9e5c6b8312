# A purged workflow's message stays on its sender's nodes (open)

**Found by** an independent test of the core. After the purge of a shipment, the payload of a message to it was still in the WAL of the nodes of the
feed that had sent it, with `keelson_erasure_pending` at 0.

**Cause.** The sender's outbox had a copy. Its delivery ends with an ordinary delete, which starts no erasure, and a purge acts only in its own partition.

None of these options was built:

| Option | Obstacle |
|---|---|
| A periodic pass on every node | Covers the WAL, but no entry that was flushed before its delivery. Each round copies the logs that a backup holds |
| Erase the files that may hold a deleted outbox entry | The filters name a key's prefix, and have false positives, so a busy sender would rewrite its base run every hour |
| The purge has each recorded sender delete the delivered range of its outbox | The best one. It needs a durable job and a new request between partitions |

**Test.** `TestPurgedMessageLeavesFilesOfItsSender` is expected to fail.
