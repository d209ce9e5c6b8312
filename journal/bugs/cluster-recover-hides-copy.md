# `cluster recover` advised an empty restart although a replaced voter had the data

## Symptom

An independent test lost all voters of a partition after a replaced voter had stopped, and then started that node. `cluster recover` advised
`--allow-empty` and never named the copy. `partition force-recover` did.

## Cause

The command discarded the manager's warning, which names obsolete and quarantined copies and counts the damaged key ranges.

## Fix

The refusal, the plan, the confirmation and the result show that warning for each partition that loses all its items or a key range.
`--json` has it for every partition. Printing all of them would bury those few among thousands of equal paragraphs.

## Test

`TestClusterRecoveryNamesObsoleteReplica` fails without the fix.

A review also suspected that `isDropDurable` survives from a tombstone through a learner to a second tombstone, so that an empty restart could find
old data after a crash. `replaceLog` clears it. `TestEmptyReplicaFindsNoDataOfDeletedLearner` fails if it does not.
