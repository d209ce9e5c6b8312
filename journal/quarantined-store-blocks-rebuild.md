# A quarantined store left no space for its own replacement

## Symptom

An independent test of the core corrupted the WAL of one of three nodes whose disk was 60% full. The node quarantined its store, the copies filled the disk, and after 75 s three of four
partitions still had two replicas.

## Cause

The store was deleted only after full redundancy, which needed its space. An obsolete replica on the only possible repair target already had an exception, and a store had none.

## Fix

Once the node has reported a full disk, an intact majority suffices for each partition in which the store is a voter and that no other node can repair. The primary still
[reads all its data](intact-copy-deleted.md) first, and a store that may hold lost writes still waits for the operator. The leader remembers the report, because cancelling the copies frees a little space again.

The simulator's deletion check required full redundancy for every store. For a store on a full disk it now requires that majority.

## Cost

Such a store is deleted while its partitions have two of three replicas, also if something else has filled the disk.

## Tests

`TestStoreThatBlocksRepairNeedsOnlyIntactMajority` fails without the fix. It and `TestQuarantinedStoreOnFullDiskWaitsForIntactMajority` also require that the store stays without that majority.
