# A node with a new disk followed a manager from before a rebuild

**Found by** an independent test of the operator's tools. The manager was rebuilt at new addresses, and a quorum of the old members returned. A node with an empty directory
then answered `not_found` for an existing table, until the new leader announced itself.

**Cause.** Every leader announces itself to its registered nodes. A node fences an old one by its stored generation, which an empty directory lacks.

**Fix.** Until it has joined a cluster, a node follows only a member that answers its own messages, is in its `--managers`, or was named by such a member.

**Cost.** An emptied node whose `--managers` names no current member no longer joins through the leader's announcement. The manual already required a current address for a new node.
One whose `--managers` still names an old member can follow that manager as before.

**Test.** `TestEmptyNodeFollowsOnlyManagerThatItsAddressesLeadTo`.
