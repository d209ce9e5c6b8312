# Damage to the last WAL batch and to `synced-bounds` lost a write

An independent test on real processes found it. One voter was down, and the other two acknowledged a put and lost power. On one of them, `synced-bounds` was deleted and a bit of the
last batch was flipped. With the other one silent, the partition served the old value after the 20 s that follow a reboot. Seven kinds of damage to the batch alone were all refused.

An invalid bounds record required nothing, because a power loss during its write can leave one. Without it, recovery knew neither the end nor the stamped range, and took the batch for torn.

| Option | Verdict |
|---|---|
| Every restart without valid bounds is suspected | Rejected: a full disk removes that file, and a crash would then make failovers wait |
| The log is corrupt if all sectors of the batch are new | Misses a destroyed sector, and segments without stamps |
| **Suspected, if the bounds are invalid and an invalid batch has left a header or a stamp** | Chosen. The bounds are written between batches, so a power loss alone hardly causes both |

A batch that vanishes without any remains, together with the bounds and a reboot, equals a rollback below the file system, and has its [assumption](../../docs/guarantees.md#assumptions).
`TestDamageToLastBatchAndBoundsIsDoubt` covers the rule.
