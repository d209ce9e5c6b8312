# `cluster init` could be refused and still create a cluster

## Symptom

**Found by** [the design of the store list](../store-list.md), which left two ways to a second, empty cluster. In the first, all members are empty, and a node of the lost cluster
reaches one member just after that member's status has reached the coordinator. A unit test shows the result: that member refuses the call with "no new one is
created", while the coordinator creates one. The caller takes the first answer. The window is one message delay, and was not reproduced on real processes.

## Cause and fix

Every member refused on its own evidence, but only the coordinator acts. Another member now refuses only if the coordinator's status shows the evidence too, or
the calling node belongs to a cluster. Otherwise it leaves the answer to the coordinator, which gets the evidence with the next status. While the
coordinator is down, the error names the unreachable member instead of the existing cluster.

`TestInitIsRefusedOnlyOnceCoordinatorRefuses` fails without the fix.

## What no protocol can prevent

- **The nodes of the lost cluster are silent until the decision.** The members have then received exactly the messages of a new installation, in which the
  command must succeed. A further round of confirmations only moves the moment of the decision.
- **Each member lists only itself, and each node lists one member.** That is the valid configuration of several separate clusters.

No fact is left that a rule could use in the first case. The members' disks are empty, the nodes that reach them are empty, and the flags and the command
are those of the first installation. A rule that refuses here therefore refuses every first `cluster init`, and one that waits for a fixed time fails for nodes that
are silent for longer. Only state outside the cluster could differ, such as a cluster ID or a node count that the operator supplies, and an operator who has kept that
would run `manager rebuild` instead.

Both need the operator's `cluster init`, and neither changes the old data: a node refuses the manager of another cluster.

`TestInitCreatesNoSecondClusterWhileNodesWithDataAreSilent` shows the first case, and is expected to fail.
