# `accept-time` returned before the nodes had the time

**Found by** an independent test of the operator's tools. Directly after `cluster accept-time --settle`, a get returned an item that had expired an hour earlier, in 4 of 4 runs.

**Cause.** The manager answered at the commit, and a node learns of a step from its next heartbeat.

**Fix.** The call waits until every reachable node has reported the step and its settling. A repeated attempt waits too, as for [`UpdateTable`](update-table-returns-early.md).

**Cost.** Up to two heartbeat intervals for each call. A node that is cut off from the manager is awaited for as long as it is a primary, so the call fails while its partition has no other quorum (`TestAcceptTimeWaitsForCutOffPrimary`).

**Test.** `TestAcceptTimeReturnsOnceEveryNodeHasTheTime` fails without the fix.
