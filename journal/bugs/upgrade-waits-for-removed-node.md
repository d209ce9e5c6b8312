# `node upgrade` waited forever for a node that had failed

**Found by** an independent test of the operator's commands. A node died during an upgrade and was removed, and the command kept waiting for it without a reason.

**Cause.** The command listed the nodes only at its start. No later plan names a removed node. A plan does name a dead one, whose restart command then stopped the upgrade.

**Fix.** Each batch leaves out the nodes that are down. The upgrade ends, and names the remaining nodes, once each is removed or has been down for 30 s. Skipping
them at once would also skip a node that is only restarting.

**Cost.** One more `ListNodes` for each plan.

**Test.** `TestUpgradeSkipsNodesThatFailAfterItsStart` failed without the fix.
