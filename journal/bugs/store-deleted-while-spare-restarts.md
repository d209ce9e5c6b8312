# A quarantined store was deleted at two of three replicas while a spare node restarted

## Symptom

An independent test stopped the spare one of four nodes, corrupted a voter's WAL and filled that voter's disk. The quarantined store was deleted about 4 s later.
No release had this bug.

## Cause

The [exception for the only possible repair target](quarantined-store-blocks-rebuild.md) tested the eligibility of the other nodes at one instant.
The simulator could not notice, because the same commit had given its deletion oracle an exemption that was weaker than the rule. It checked neither
the other targets, nor that the store still voted, nor that the successors held the committed entries.

## Fix and cost

The exception and the exemption are reverted. The bug that returns needs an operator and deletes nothing, which is better than a deletion that no oracle checks.

## Test

`TestStoreOnFullDiskOutlivesRestartOfSpareNode` fails with the exception.
