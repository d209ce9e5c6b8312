# A rollback beside a manager rebuild lost acknowledged writes

## Symptom

A voter's directory is restored from a copy, the manager is rebuilt, and the other holder of a write is named as missing. The partition continued without that write at once,
although a suspected directory must wait for every voter. The rules for doubt assumed a manager that knows each partition's members. Reading them with the opposite
assumption gave four histories, and a script showed the loss in the first three.

| History | Cause | Fix | Test |
|---|---|---|---|
| The copy precedes the replica's creation | The admission lists absent members, so that they are created in doubt. A rebuilt manager admits nodes before it knows any partition, so its SEAL created a trusted, empty voter | The admission says that it is incomplete. The doubt then covers every initial member that is created, and stays with the store, until the complete list arrives | `TestRebuildDoubtsReplicaThatRollbackRemoved`, `TestDoubtAboutUnlistedReplicasSurvivesRestart` |
| The copy precedes two replacements | The restored voter and one that had missed its replacement were a quorum of the first configuration. The third answered with a tombstone, which counted as "holds nothing", so nobody was left to wait for | A configuration is not adopted if any response shows later voters | `TestRebuildAdoptsNoSupersededConfiguration` |
| The original returns after its copy has acknowledged a write | Its memory mark is intact, and only the lost manager knew of the copy | A restart that the manager has no earlier process for is unproven | `TestOriginalLacksNoWriteOfCopyAfterRebuild` |
| The copy precedes a store list | The restored list counted toward the rebuild's majority, so the rebuild could miss a table and call the admission complete | A suspected directory counts like one whose list is damaged | `TestRebuildCountsNoSuspectedStoreList` |

A removed replica has also lost its promise, which a rebuilt manager cannot repeat. No RESET of an earlier generation creates a replica now (`TestPrimaryOfEarlierGenerationCreatesNoReplica`).

The third fix only narrows its case to the 20 s of the assumption on rollbacks. With three nodes, the original and a voter that was down throughout see the same as after a
history without a copy. Only a majority without the copy could record its start, and then a moved volume could never restore a quorum.

## Options for the first history

| Option | Verdict |
|---|---|
| The manager treats every replica that a rebuild creates as suspected | No state, but a node that merely missed a table's creation would block its partitions without a timeout. A RESET creates replicas too |
| A stored doubt for each store, for all tables before a generation | Needs a new file, a generation in each table, and another rule at cluster version 4 |
| **The store's doubt lasts until a complete admission** | Chosen. While a partition cannot be recovered, a crash of such a node leaves all its replicas in doubt again, for a round trip |

## Why the simulator missed it

Its images were at most a second old and younger than the table, and a rollback met a rebuild only by chance. The fault "much older node disk and erased manager" restores
an image from a store's first activation or from before a replacement. The mutant `created-replica-never-in-doubt` shows that random seeds reach the first history.

## Changed checks

The check for needless doubts exempts the first restart after a rebuild, and `TestIsMarkCurrent` expects the opposite for that case. Both follow from the third fix.
