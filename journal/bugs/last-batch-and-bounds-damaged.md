# Damage to the last WAL batch and to `synced-bounds` lost a write

An independent test on real processes found it. One voter was down, and the other two acknowledged a put and lost power. On one of them, `synced-bounds` was deleted and a bit of the
last batch was flipped. With the other one silent, the partition served the old value after the 20 s that follow a reboot. Seven kinds of damage to the batch alone were all refused.

An invalid bounds record required nothing, because a power loss during its write can leave one. Without it, recovery knew neither the end nor the stamped range, and took the batch for torn.

| Option | Verdict |
|---|---|
| Every restart without valid bounds is suspected | Rejected: a full disk removes that file, and a crash would then make failovers wait |
| The log is corrupt if all sectors of the batch are new | Misses a destroyed sector, and segments without stamps |
| **Suspected, if the bounds are invalid and an invalid batch may have been written** | Chosen. The bounds are written between batches, so a power loss alone hardly causes both |

The first fix looked for a valid header, or a new stamp in the first page. A second reader lost the batch again with a zeroed page, and without stamps with one flipped bit of the header.
With stamps, only an intact old sector or the end of the file now shows that nothing was written. A file that is cut there equals a rollback below the file system, and has its [assumption](../../docs/guarantees.md#assumptions).

**Still open:** without stamps, a destroyed first page looks like the stale content of a reused file. Stamps for the manager's WAL would close that for finalized clusters.

`TestDamageToLastBatchAndBoundsIsDoubt` covers the rule.
