# A Go client stayed with a node whose routing was outdated

An independent test of placement suspected it by reading. A test with scripted nodes confirmed it; it has not run on real processes.

**Symptom.** The client's only responsive connection leads to a node that is cut off from the manager, and all replicas that this node knows for a partition are gone. Calls for that partition fail until their timeout, for ever.

**Cause.** A refresh asks the responsive connections first, and an outdated answer is a success. No old replica is left to give a hint.

**Fix.** A client that finds no primary already replaces its routing every 2 s or more. With fewer than 3 responsive connections, it now asks two other nodes first.

**Cost.** During an outage, a client opens up to two further connections. A client with 3 connections that all lead to isolated nodes still stayed with them, until [a later fix](client-stays-with-three-isolated-nodes.md).

**Test.** `TestClientLeavesEndpointWithOutdatedRouting`.
