# A new leader forgot the names of the nodes that a rebuild had missed

**Found by** an independent test of the operator's commands.

**How it showed.** After a manager rebuild and a leader change, `cluster recover --lost node-0,node-3` refused for good: it
"would abandon node unregistered-982acdf804e97d99". `partition describe` showed the same placeholders.

**Cause.** A configuration has only node IDs. The names of nodes that never registered in the new generation came from the lost manager's
store list, and only the leader that ran the rebuild's wait had them.

**Fix.** The store list keeps the missing stores with their nodes' names, until they return or no partition can need them. Comparing IDs in the command
would have left the operator with placeholders.

**A failed attempt.** The first fix kept them only in the manager's state. An independent test of it showed the placeholders again after a second rebuild.

**Cost.** One more field in the list. A leader of 0.3.0 ignores it and drops it; `--lost` then accepts the placeholders.

**Tests.** `TestRecoveryPlanAfterRebuildSurvivesLeaderChange`, `TestSecondRebuildKnowsNamesOfMissingNodes`.
