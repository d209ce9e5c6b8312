# Concurrent restores used up all ranges of versions

## Symptom

`TestRestoresClaimDisjointVersions` found it in one CI run under the race detector: eight concurrent claims in an empty repository
ended with `resource_exhausted`.

## Cause

A restore needs three adjacent blocks. It claimed them in ascending order, and after a conflict it started again at the next block,
which is the one that the winner needs next. Restores in lockstep split each other's ranges until no block was left.

## Fix

A restore claims the highest block of its range first. After a conflict it lists the claims again and starts above all of them.
The objects are the same, and each is still created exclusively, so claims of earlier releases stay disjoint from these. A claim of a
single epoch is one object, and cannot be split.

## Cost and limits

One more listing for each conflict. Restores with the same range conflict on their first write, and waste no block. Of overlapping ranges,
such as those of clusters with different manager generations, the highest block that is written first decides: a loser can waste its own
range, and moves above the winner. A claim that ends with an error of the store also keeps its blocks, like one restore.

## Tests

`TestRestoresInLockstepClaimDisjointVersions` executes the writes of two claims in turns, with equal and with overlapping ranges. Without
the fix they use up all 480 blocks.
