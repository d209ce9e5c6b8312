# Effects that had filled the disks were never delivered

An independent test of the core filled the disks with effects during a sink's outage. None of 921 arrived within 60 s of its end, although a delivery frees space.

**Cause.** The schedule started work only if a client's write would fit. The deletion of dead letters had the same condition.

**Fix.** Both need only the space of a delete. On a full disk a failed delivery stores nothing, so that retries cannot use up that space. Its outbox stays in memory, and is retried after 10 s.

**Cost.** Such failures show only in the metric. Messages between workflows still wait, because their receivers need space.

**Tests.** `TestEffectIsDeliveredOnFullDisk` and `TestDeadLetterIsDeletedOnFullDisk` fail without the fix.
