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
the delayed table, whose versions were lower. A claim below a dropped table is now refused. A third test did the same beside a complete restore under another name, so a claim is now accepted only below restores that are still running.

## Rejected options

- Accepting a lower epoch from the latest restore's URL misses a restore from another URL between the two.
- A lock around the claim and the creation runs all restores in turn, and a crash leaves it held.

## Cost

4 bytes of the leader's memory for each restore of its term. Concurrent restores from different URLs can still claim the same range, and one then claims again.

## A resumed restore

A table keeps the epoch of its creation. If its restore is interrupted, and resumed after another one has completed, its versions are the lower ones, though never equal. That is open. These were considered on paper:

- Refusing to resume, or creating the table again, loses a large restore's progress to each small one beside it.
- Raising the epoch needs a new call of the manager, which races with the job's last one. It also renames the pin, and a crash between the two names leaves a pin that stops the retention.

## Tests

`TestConcurrentRestoresKeepDisjointClaimsInAnyOrder`, `TestDelayedRestoreBelowDroppedOneIsRefused` and `TestDelayedRestoreBelowCompleteOneIsRefused`. `TestResumedRestoreExceedsVersionsOfCompleteOne` is expected to fail.
