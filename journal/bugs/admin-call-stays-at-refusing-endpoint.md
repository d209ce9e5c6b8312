# An admin call stayed at the one endpoint that refused it

**Found by** the first test of the documented claim that a client takes an admin call away from a node whose [standard error is stalled](audit-record-lost-in-kill.md).
With that node as its only endpoint, the call failed for two minutes.

**Cause.** The client fetches routing on demand, and an admin call needs none, so the client knew no other node.

**Fix.** A client without a routing table fetches it in the background when an attempt of an admin call is unavailable or interrupted.

**Cost.** One download of the routing table for such a client.

**Test.** `TestAdminCallMovesFromNodeWithStalledLog` failed without the fix. It covers the Go client and the command line.
