# `node upgrade` hung if a table had one replica

**Found by** an independent test of the operator's commands.

**How it showed.** On a healthy cluster the plan had three batches and no blocker. The first drain never ended.

**Cause.** The plan exempted tables with one replica as "unavailable during any restart". The drain did not: it waited
for a primary to move, which has nowhere to go without a second replica.

**Fix.** Every drain moves the replicas of such tables, also with `--keep-replicas`. The plan keeps one node outside each
batch to take them, and names a blocker if there is no other node.

The first idea was to copy the plan's exemption into the drain. That ends the hang, but a complete drain would no longer
mean that the node can stop, and the upgrade would not keep every quorum.

**Cost.** An upgrade copies each partition of such a table at least once.

**Test.** `TestDrainForRestartMovesSingleReplicas`.
