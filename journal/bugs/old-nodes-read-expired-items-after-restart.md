# Nodes of 0.3.0 returned expired items after a restart under an upgraded manager

**Found by** an independent test of commit 013b998, which caused it. After a restart of 15 s in the middle of an upgrade, a get returned an
item 8 s after its expiry, and a time to live of 5 s lasted 65 s.

**Cause.** That commit made every downtime above 1 s a step. That is safe only with nodes that measure their downtime and refuse undecided
items. It had no version gate, on the wrong argument that 0.3.0 ignores the new fields.

**Fix.** While a node reports a version below 4, the leader closes a gap of up to a minute at once, as 0.3.0 does.

**Cost.** Until the last node is upgraded, [a cold start with most clocks ahead](cold-start-expires-items-early.md) can still gain that minute.

**Test.** `TestFormat3NodesExpireItemAfterRestartUnderUpgradedManager`.
