# A write was lost after damage to the last WAL batch

**Found by** the review of the WAL's design, which documented it as a limit. Real processes of 2d6563a then showed the loss: one voter is down,
the other two acknowledge a put and are killed, and one bit of it flips on the secondary. That and the lagging voter restart, and
answer that the key is absent, also after the old primary has returned.

**Cause.** Only a later batch proved that a batch had been synced. Recovery took the damaged one for a torn write and truncated it.
The manager's high-water mark, which would have shown that, is about a second old.

| Option | Verdict |
|---|---|
| Treat every invalid tail as corruption | An ordinary power loss of all machines would quarantine them |
| A header behind each batch, before the acknowledgement | A second direct write in every commit |
| The same, when the log is idle | Leaves the acknowledgements just before a kill unprotected, which is this case |
| The synced end in a file of its own, through the page cache | The first fix. It survives a kill, but a power loss can undo the last ends |
| A parity page in each batch | Repairs one damaged page within one sync, but needs a new segment format and a search for the parity of a batch without a header |
| That file, with a second sync | Chosen |

**Fix.** `synced-bounds` durably gets the end before the acknowledgement. A log that ends before it is corrupt. In the same run the secondary now
quarantines its store, the partition waits for the old primary, and the key is there. A missing newest segment is detected likewise.
Earlier releases ignore the file, and an old end stays true.

The first fix avoided the second sync for its latency, and left a gap: after a power loss, a disk with damage in exactly the last synced batch was byte for byte one
whose write was torn before any acknowledgement. The two syncs cannot overlap, because an end that outlived its torn batch would quarantine
every machine after an ordinary power loss. A torn write of the end is harmless: its batch is durable and unacknowledged, and that batch's header proves the one before.

**Cost.** The disk's part of every write's latency doubles. cost-of-correctness-fixes.md has the measurement.

**Tests.** `TestDamageIsCorruptionUnlessInLastBatchWithoutBounds` and `TestDamageToLastSyncedBatchAfterPowerLossIsCorruption`, which fails with the first fix.
For false alarms, `TestRecoveryMatchesModelAfterCrashes` and `TestDamagedBoundsCostNoRecord`. The simulator no longer spares the last batch when it flips a bit.
