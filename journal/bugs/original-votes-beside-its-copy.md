# The original of an admitted copy still voted

## Symptom

A review of [the limit for exact copies](../undetectable-rollbacks.md) found that its argument needs a second voter that is cut off too, and a test on real
processes showed the other case. B loses only its links to the manager. An exact copy of B is admitted at another address, and later stops. The primary, which
reaches the manager throughout, then acknowledges a write with the vote of the original. A failover that rests on the copy would lack that write.

## Cause

A message names the sender's node and store, which the two processes share. The new address in the routing table only affected new outgoing connections.

## Fix

A node drops the replication messages of a connection whose handshake names another address than the routing table does.

Refusing the connection would be simpler, but a node that has moved must be able to ask its peers for their high-water marks and for routing before they know its
address. The table of a lost manager supersedes nobody, because its successor publishes none until the partitions have primaries.

## Cost

One map lookup for each read from a peer. The first messages of a node that has moved can be dropped until the routing update arrives, and are repeated.

## Tests

`TestOriginalOfAdmittedCopyAcknowledgesNothing` failed in 3 of 3 runs without the fix. `TestNodesThatHaveMovedVote` covers the cost. The simulator does not run this code.
