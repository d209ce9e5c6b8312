# A table stayed unavailable if the manager was lost during its creation

## Symptom

**Found by** [the design of the store list](../store-list.md), which left this to the operator. `table create` returns once the table is listed. If the manager's state was
lost before every partition existed, the rebuild kept the name, and the missing partitions never got a primary.

## Cause

A rebuild that finds no replica cannot tell a partition that was never created from one whose replicas are gone, and must not restart the latter empty.

## Fix

The store list names the tables whose creation is incomplete and whose voters are all on listed stores. If every store of that list answers, a
partition of such a table without any replica, tombstone or quarantined copy was never created. The rebuild commits those indexes, so a change of
leader keeps them, and places them.

Answers from all stores are not enough without that mark: a store leaves the list when the operator removes it or names it as missing, and a later
rebuild would restart its partitions empty. Withholding all primaries until every partition exists would also cover `--missing`, but would delay
the first write to a large table.

## Cost and limit

Each `table create` distributes one more list. Both new fields are ignored by earlier releases. With `--missing`, the missing stores may hold the
partition, so the operator still decides.

## Tests

`TestRebuildCompletesInterruptedCreation` fails without the fix. `TestRebuildCreatesNoPartitionThatMissingStoresMayHold` covers the limit, over two rebuilds.
