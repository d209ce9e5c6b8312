# Nothing named the drained node that blocked a repair

**Suggested by** an independent test, and reproduced in a unit test of the manager.

**Symptom.** The only spare node had been left drained with `--keep-replicas`. After a failure no repair began, and an upgrade waited for that repair. Neither the status nor the upgrade's blockers named the node.

**Cause.** A drained node takes no replica, as intended, and the messages listed only the partition's voters.

**Fix.** Both messages name the running drained nodes and `keelson node undrain`.

**Test.** `TestBlockedRepairAndUpgradeNameDrainedSpare` failed without the fix.
