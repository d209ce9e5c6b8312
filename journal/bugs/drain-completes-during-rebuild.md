# During a manager rebuild, a node with all its replicas was "drained"

An independent test of the operator's tools found it. A rebuild waited for one node, while all primaries kept serving. `node drain` succeeded at once for two others, and without them a third of the items had no quorum.
`node upgrade` restarted all nodes, and no item was readable afterwards.

**Cause.** A partition whose configuration is unknown is in no node's list, and an empty list meant that the node holds nothing. Only `node remove` knew better.

**Fix.** One predicate tells that the lists may be incomplete. Meanwhile no drain completes, no batch is planned, a running node is not removed even with `--force`, and the finalization needs every node upgraded.
The commands give that as their blocker. A partition that stays unrecovered after `--missing` blocks them until its forced recovery.

**Test.** `TestNoNodeIsReleasedWhileRebuildWaits`. The finalization's case has none.
