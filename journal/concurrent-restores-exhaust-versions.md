# Concurrent restores used up all ranges of versions

`TestRestoresClaimDisjointVersions` found it in one CI run under the race detector: eight concurrent claims in an empty repository
ended with `resource_exhausted`.

A restore needs three adjacent blocks. It claimed them in ascending order, and after a conflict it started again at the next block,
which is the one that the winner needs next. Restores in lockstep split each other's ranges until no block was left.

A restore now claims the highest block of its range first. After a conflict it lists the claims again and starts above all of them.
The objects are the same, and each is still created exclusively, so claims of earlier releases stay disjoint from these.
