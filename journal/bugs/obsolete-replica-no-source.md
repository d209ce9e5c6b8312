# `force-recover` ignored the intact copy of a replaced voter

An independent test of the operator's commands replaced a stopped voter, lost all present voters, and started the old one. `force-recover` said that no replica
survives, and refused that node as a source.

**Cause.** The call inspected only the members of the record, although an obsolete replica is kept for exactly this case.

**Fix.** `--source NODE` accepts an obsolete replica if the partition has lost its quorum or a key range. The plans of `force-recover` and `discard-lost`, and
`partition describe`, name such nodes, and an empty restart never chooses one. The copy can be arbitrarily old, so it is not a default source. There is no other cost.

**Tests.** `TestForcedRecoveryUsesObsoleteReplica` fails without the fix. `TestObsoleteReplicaRecoversLostRange` covers the lost range.
