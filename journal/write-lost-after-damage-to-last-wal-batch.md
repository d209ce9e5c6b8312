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
| A second sync | Covers a power loss too, and doubles the disk's part of every write's latency |
| The synced end in a file of its own, through the page cache | Chosen |

**Fix.** `synced-bounds` gets the end before the acknowledgement. A log that ends before it is corrupt. In the same run the secondary now
quarantines its store, the partition waits for the old primary, and the key is there. A missing newest segment is detected likewise.

**Cost.** One buffered write of a page for each sync. Earlier releases ignore the file, and an old end stays true.

**What remains.** A power loss can undo the last ends. If it also leaves damage in exactly the last synced batch, the disk is byte for byte one
whose write was torn before any acknowledgement, so no recovery can tell them apart without a second sync. That is a rollback of at most
a second, and loses a write only if its other holders stay silent beyond the wait.

**Tests.** `TestDamageIsCorruptionUnlessInLastBatchWithoutBounds`, and for false alarms `TestRecoveryMatchesModelAfterCrashes` and
`TestDamagedBoundsCostNoRecord`.
`TestDamageToLastSyncedBatchAfterPowerLossIsCorruption` shows what remains, and is expected to fail.
