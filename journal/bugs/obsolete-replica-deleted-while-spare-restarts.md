# An obsolete replica was deleted at two of three replicas while a spare node restarted

## Symptom

A review of the deletion rules suspected this after [the same mistake for stores](store-deleted-while-spare-restarts.md), and the manager's unit tests
reproduced it. It was not run on real processes. A partition has lost a voter, one node holds an obsolete replica of it, and the only other free node is down
for a moment. The obsolete replica was deleted. No acknowledged write is lost by that alone, because a majority is intact, but the copy was the
last resort of a forced recovery.

## Cause

An intact majority suffices if the replica occupies the only possible repair target. That was judged by the nodes that were eligible at one instant.
A second mistake was in the same condition: with obsolete replicas on several nodes, each counted as blocking, and all were deleted for one repair.

## Fix

Every registered node counts as a target unless it is full, draining, or has been unreachable for `--replace-delay`. Only one obsolete replica counts as blocking.

## Cost

Such a repair waits for a spare node that is down, for up to `--replace-delay`.

## Tests

`TestObsoleteReplicaOutlivesRestartOfSpareNode` and `TestRepairDeletesOnlyOneObsoleteReplica` fail without the fix.
