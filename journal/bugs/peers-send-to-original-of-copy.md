# Peers kept sending to the original of an admitted copy

An independent test of replication found it, in 0.3.0 too. A voter lost its links to the manager, and its exact copy was admitted at another address. After one write
of 500 KB the copy got no further entry, and a crash of the third voter left no primary.

**Cause.** A link of `transport.Mesh` sent on its newest connection, whatever the routing table said. The copy dials only the default traffic class, so large
messages still went to the original, whose answers [are dropped](original-votes-beside-its-copy.md).

**Fix.** A link never selects a connection of a superseded process, and each change of the registered addresses repeats the selection. Control messages go to the newest
such connection as well, because a node that has moved needs responses before its address is registered. A failed dial of its previous address raises no suspicion meanwhile.

**Rejected.** Closing the superseded connections: the original redials, and each disconnect makes a watcher suspect the node.

**Cost.** One atomic load for each control message. Replication to a node that has moved waits for the routing update, as its answers already did.

**Tests.** `TestMeshSendsToCopyInsteadOfOriginal` and, on real processes, `TestAdmittedCopyGetsLargeEntriesWhileOriginalRuns` fail without the fix.
`TestMeshAnswersMovedNodeBeforeItsRegistration` and `TestNodesThatHaveMovedVote` cover a move. The simulator does not run this code.
