# A manager rebuild demanded `--allow-minority` although two of three nodes are intact

## Symptom

The promise check with combined faults found it (`VolumesOn3Nodes`). A node was erased. Within 0.4 s of the admission of its new store,
all power failed, and then the manager's disks were lost. `manager rebuild --missing node-1` answered for two minutes that it needed
"a majority of the stores". Commit 2d6563a has the bug too.

## Cause

Until the repairs end, the store list names both stores of the erased node: four in all. Three answered, but the new one had not saved a
list yet, and the rebuild demanded a majority of answers *with a list*. The run kept no lists, so this is inferred from its logs; a unit
test of that sequence gives the same refusal.

The first guess was that the list still named a store that another node had quarantined 14 s earlier. The refusal needs no such store.

## Failed attempt

The answers with a list only have to intersect every majority that can have confirmed a later list, and two of four do. One version
demanded that, and answers from a majority. (The intersection alone accepts two of four nodes, whose silent half can have recorded a
forced recovery or a drop.)

An independent test of that version got a wrong answer. Exactly half of the stores had recorded a forced recovery. One of them was lost,
and one bit of the other's list flipped. `manager rebuild --missing` proceeded without a warning, and a read returned the abandoned
value. A refusal is the smaller harm, so the change was reverted.

## Fix

A store without a list now counts towards the majority if it is demonstrably new. All of these must hold:

- Its node reports that the list file is absent. A damaged file, or a node of an earlier release, does not count.
- It has no replica.
- The list names another store of the same node that has not answered, so the operator has named that node in `--missing`.

The answers with a list must still be half of the stores, so they alone intersect every majority that has confirmed a later list. The store whose bit
flipped in the failed attempt meets none of the conditions.

## Cost

One field in the answer to a rebuild.

## Tests

The first case of `TestRebuildNeedsNoListOnNewStoreOfErasedNode` fails without the fix. Its other cases, `TestRebuildCountsNoOldStoreWithoutList`,
`TestRebuildRefusesHalfOfStores` and `TestDamagedStoreListIsNotReportedAsAbsent` require the refusals.
