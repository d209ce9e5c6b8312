# The steps of stored messages used up the reserve of a full disk

**Found by** an independent test of the core. On three disks of 400 MB, 32 workflows had 125 messages each, and each step put 256 KiB. In 3 of 3 runs,
10 to 17 of 20 partitions lost their primaries for good, because no seal could be synced. Gets, deletes and `table drop` failed.

**Cause.** The disk was checked when a workflow was woken or a call was queued. The whole inbox, all due timers and all queued calls then committed without a check.

**Fix.** `commitStep` refuses a step while the disk, or those of a quorum, are full. A call gets `resource_exhausted`. Other work stays queued, counts no failure,
and runs again once there is space. A check before the step would not bound the steps that already run. Waiting workflows give up their
slots, as those without a quorum do, so that other partitions continue.

**Cost.** One capacity check for each step. A handler that ends on a full disk runs again.

**Tests.** `TestStoredMessagesWaitForDiskSpace`, `TestQueuedCallsAreRefusedOnFullDisk` and `TestPartitionWithFullDisksBlocksNoOther`.
