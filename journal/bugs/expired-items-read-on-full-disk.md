# Expired items were read on a full disk

**Found by** the promise check, which 2d9709b then relaxed for the duration of a full disk.

**Cause.** An item counts as absent only behind an expiry entry. With no space even for deletes (under 1 MiB), the primary logged none
and returned the item.

| Option | Verdict |
|---|---|
| Answer "absent" without the entry | The item returns after a failover to a clock that is behind, or after a step back |
| Log the entry anyway | Reads would use up the space that failovers need, and then stall the partition for all reads |
| Refuse that read | Chosen |

**Fix.** The read fails with `unavailable` and names the cause. Clients retry that, so they succeed once the primary has moved or space
is free. Reads that meet no newly due item are served. A step that has met such an item is discarded without a failure: a call gets the
error, and other work runs again later. A disk that is full but has its reserve logs the entry as before.

**Cost.** Those reads were available, with a wrong answer.

**Tests.** `TestExhaustedDiskRefusesOnlyReadsOfDueItems`, `TestStepDoesNotCommitWithoutItsExpiryEntry`. The promise check no longer
exempts full disks.
