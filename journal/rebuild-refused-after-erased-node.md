# A manager rebuild demanded `--allow-minority` although two of three nodes were intact

## Symptom

The promise check with combined faults found it (`VolumesOn3Nodes`). A node was erased. Within 0.4 s of the admission of its new store,
all power failed, and then the manager's disks were lost. `manager rebuild --missing node-1` answered for two minutes that it needed
"a majority of the stores". Commit 2d6563a has the bug too.

## Cause

Until the repairs end, the store list names both stores of the erased node: four in all. Three answered, but the new one had not saved a
list yet, and the rebuild demanded a majority of answers *with a list*. The run kept no lists, so this is inferred from its logs; a unit
test of that sequence gives the same refusal.

The first guess was that the list still named a store that another node had quarantined 14 s earlier. The refusal needs no such store.

## Fix

The answers with a list only have to intersect every majority that can have confirmed a later list. Two of four do. The rebuild now
demands that, and answers from a majority. Nothing changes for an odd number of stores.

The intersection alone was rejected: it accepts two of four nodes, whose silent half can have recorded a forced recovery or a drop.

## Cost and limit

If exactly half of the stores recorded such a change, one of them then lost its list, and the others are named as missing, the rebuild
now misses the change without `--allow-minority`.

Stores are counted, not nodes. The flag is still needed if the new store is silent too, or if two of five nodes are erased at that moment.

## Tests

`TestRebuildNeedsNoListOnNewStoreOfErasedNode` fails without the fix, and on 2d6563a. Its second case and `TestRebuildRefusesHalfOfStores`
require the refusals that remain.
