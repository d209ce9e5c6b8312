# Concurrent restores used up the versions of their original

## Symptom

An independent test of backups restored one backup under 32 names at once. About 20 succeeded, and every later restore of that table got `resource_exhausted`.

## Cause

[An earlier fix](restores-from-two-urls-repeated-versions.md) let the manager create a table only if the latest restore was still the one that the node had read. One attempt won each round, and the
others claimed again above all outstanding claims. So the epoch grew with the square of the count.

## Fix

The leader remembers the epochs of its term's restores, and accepts a claim that overlaps none of them, in any order. A node that has read the latest restore before an earlier term's
claims again. The store list keeps the highest epoch, and only a table with `reuses_versions` lowers it.

That caused a bug, which a second independent test found. An interrupted restore's creation arrived after its repetition had been used and dropped. The next restore under that name continued
the delayed table, whose versions were lower. A claim below a dropped table is now refused.

## Rejected options

- Accepting a lower epoch from the latest restore's URL misses a restore from another URL between the two.
- A lock around the claim and the creation runs all restores in turn, and a crash leaves it held.

## Cost

4 bytes of the leader's memory for each restore of its term. Concurrent restores from different URLs can still claim the same range, and one then claims again.

## Tests

`TestConcurrentRestoresKeepDisjointClaimsInAnyOrder` and `TestDelayedRestoreBelowDroppedOneIsRefused`.
