# Expired items were read for 70 minutes after a suspend of all machines

**Found by** a review of [the fix for outages](expired-item-read-after-outage.md).

**Cause.** A suspend stops the monotonic clocks, so it looked like a wrong step of running clocks, during which reads go on by the earlier time.
A time to live that started before the leader had reported the step also began at the earlier time, and lost the length of the suspend.

| Option | Result |
|---|---|
| Make items undecided during every step forward | A wrong majority, or a correction of 2 s, would stop scans over expiring items. Reads are still late until the next heartbeats |
| Count the suspended time in the monotonic clock | The kernel can take it from the hardware clock, so one machine could move the cluster's time and the ages |
| A node refuses the items that its own suspended time and its wall clock both make due (chosen) | Applies from the first request on. A wrong reading causes only refusals |

The first version forgot a suspend only when the node's own clock agreed with the cluster. An independent test showed that a node with a wrong clock, on a machine that had ever been
suspended, then refused every time to live. A suspend that becomes no step within 10 s is now ignored until there is one (`TestSuspendOfOneMachineWithWrongClockRefusesNothing`).

**Cost.** The refusals of an outage. Two more clock readings for each heartbeat, and for each expiring item while the node's wall clock is over 1 s ahead.

**Test.** `TestSuspendOfAllMachinesDelaysNoExpiry`, with the mutant `suspend-is-ignored`. It supplies the kernel's reading, and no real machine was suspended.

**What remains.** A hypervisor can stop all clocks of its guests without their knowledge. Their wall clocks are then behind until NTP steps them, and every process has the
inputs of a wrong step forward, in which the items are live. Only the first option covers that, and only after the step. A node that reboots or joins before the step has settled has no suspended time either,
and no step appears while half of the nodes are down.
`TestUnreportedPauseOfAllMachinesDelaysNoExpiry` is expected to fail.

The first option was then built: `GetLatestExpiryTime` returned the median during every step forward. That test's reads were refused, but `TestAcceptedWrongTimeExpiresNothing` and
`TestItemsAndWorkflowsExpireAndWrongClocksDeleteNothing` failed, since they require the item under the same inputs. One wrong time server would make a table with a default time to live
unreadable, and a correction of 2 s would stop its scans for 70 minutes. That is worse than the late expiry, which it would not remove before the step either, so it was undone.
