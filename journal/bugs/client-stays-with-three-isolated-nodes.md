# A Go client stayed with three nodes whose routing was outdated

**Found by** an independent test of clients, on real processes.

**Symptom.** The client's connections led to three nodes that were cut off from the manager, and the only replica that they knew of a partition was drained and stopped.
Each get failed after 30 s, while a new client read the key.

**Cause.** [The first fix](client-stays-with-isolated-node.md) asked a further node only below three responsive connections. No such number is safe.

**Fix.** The threshold is gone: each replacement of the routing first asks up to two nodes without a responsive connection. The get succeeds after 2.5 s.
The Python and TypeScript clients keep no routing.

**Cost.** While a partition has no primary, a client that uses it opens one or two connections for each replacement, every 2 s or more, until it has one to each live node.
A replacement can wait for two hedges if those nodes are silent.

**Test.** `TestClientLeavesSeveralNodesWithOutdatedRouting`.
