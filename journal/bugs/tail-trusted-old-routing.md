# `subscription tail` called an existing subscription missing or deleted

**Found by** an independent test of the [fix for a table's grant](tail-refused-table-grant.md), which had caused it.

**Symptom.** With one of three nodes cut off from the other servers, 13 to 21 of 40 consumers exited with `not_found`.

**Cause.** `tail` asked one node for the routing. It missed a new subscription there, or took the ID of a deleted one with the same name.

**Fix.** `GetNewestLayout` asks up to 16 nodes, and the client keeps the newest routing, so the later checks see no older one. The manager confirms an absence.
Asking the manager first would delay each start while it is down, and needs a grant on all tables.

**Limit.** If every node that `tail` reaches has old routing, it can still take a deleted subscription's ID, and with a grant on one table it can still miss a new one (`TestTailWithTableGrantAndOldRoutingReportsNoAbsence`).
Such nodes cannot reach the manager either, and a routing table does not tell its age. Both cases end the command with `not_found`, and lose no change.

**Cost.** A silent node delays the start by 2 s.

**Test.** `TestTailFindsSubscriptionThatItsEndpointHasMissed`.
