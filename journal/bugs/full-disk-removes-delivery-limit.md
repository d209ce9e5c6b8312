# A full disk removed the limit on a sink's outboxes

**Found by** an independent review of this release's fixes. In a unit test, 8,192 of 8,192 outboxes were in memory after 8 s, where the limit is 2,048.

**Cause.** Two fixes of this release combined. `reclaimSlots` freed the slots of a partition without space, on the assumption that it starts no more work.
`runQueue` starts deliveries to sinks there, since they only delete. Each sweep therefore admitted a further pool of outboxes.

**Fix.** Both use `checkPrimaryCapacity`, so a partition loses its slots only while it can start nothing.

**Cost.** The backoff of a failed delivery on a full disk is in memory, and holds a slot. About 1,800 of those block the node's other deliveries to that sink
of that table, until they succeed or the disk has space. A limit for each partition would avoid that, but would multiply the memory by the number of primaries.

**Test.** `TestFullDiskKeepsDeliveryLimit` failed without the fix. `TestFailingOutboxesOnFullDiskBlockNoOther` shows the cost, and is expected to fail.
