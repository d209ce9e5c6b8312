# The last intact copy was deleted while its successors had undetected damage

## Symptom

[The deletion oracle](../deletion-oracle.md) excused this, and an independent test on real processes reproduced it. A voter is down and is replaced.
One bit of an item is flipped on all three current voters, and nothing reads it. The replaced node returns. Its copy was deleted within a
second, and the item then read as `data_loss`.

## Cause

"Fully redundant" rested on the primary's status, which knows only detected damage. The deletion of a quarantined store had the same mistake.
Balancing could also put a learner on a node that had not listed its replicas yet, and so overwrite an obsolete one.

## Fix

Before such a deletion the manager asks the primary to read all its data. The status reports a completed read for 3 s. Damage that the read finds
is repaired as usual, or else keeps the copy. A quarantined store needs one read for each of its partitions; they are void if its deletion is
blocked for 10 s. Balancing skips nodes without an inventory.

| Alternative | Why not |
|---|---|
| Scrub entries over the whole range | A log entry and a round trip for every 256 KiB |
| A read on every voter | Three times the I/O. One intact, current copy already proves that the obsolete one is not the last |
| A read after every move too | The copy of the new voter has just read every range. It counts instead, for 3 s |

## Cost

A node that returns after its replacement, and a quarantined store, cost one read of each of their partitions, and keep their disk space until
then. The read shares the adaptive rate of copies, and each shard reads one partition at a time. A repair whose only target holds an obsolete replica
starts later by that read. A primary of an earlier release does not read, and is believed as before.

## A rebuild in place loses no such item

The second suspicion was a lagging voter that is rebuilt from voters that have lost a range. A copy replaces a range only with a chunk that a
source has just read without damage, and skips the others. The voter keeps its rows there, also if the copy is the first to detect the damage and the power
fails afterwards, and `discard-lost --keep-items-of` restores the items. `TestRebuildInPlaceKeepsItemsWithUndetectedDamageElsewhere` passes
with and without this fix.

## Tests

`TestUndetectedDamageKeepsObsoleteReplica` and `TestUndetectedDamageKeepsQuarantinedStore` flip bits in the simulated run files. Both fail without the fix.
