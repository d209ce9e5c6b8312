# `node remove` succeeded, and the node's key was never refused

**Found by** an independent test of recent fixes. With all servers up, the removed node's certificate still read an item, and nothing warned.

**Cause.** Until [the store list named it](removed-node-keeps-its-certificate.md), the key was only in `NodeRecord.Certificate`.

| Case | Why the record lacked the key |
|---|---|
| The node joins again with a new certificate while an unheard member delays the listing | `UpdateNode` overwrites it |
| The node has been down since a manager rebuild | The store list had no certificates of its nodes |
| The node has been down since the finalization of the upgrade | None was recorded |

**Fix.** The store list has each node's certificate, and keeps a removed one until it is refused. That covers the first two cases, also together.
The new certificate of a node that has joined again usually has the old name, so only another server's equal name delays the listing.

**No fix exists for the third case.** Earlier releases neither send nor record a node's key, so the cluster has never stored it. The removal now says that the certificate stays valid,
and to replace the CA, as release 0.5.0 requires for every removal.

**Limit.** The list follows a removal within 500 ms. A node that joins with an empty directory and a new key before that hides the removal.

**Cost.** With TLS, about 30 bytes a node in the store list, and a new list at each renewal of a certificate.

**Tests.** `TestKeyOfRemovedNodeIsRefusedAfterEarlyRejoin`, `TestKeyOfNodeMissingSinceRebuildIsRefused`, `TestRemovalOfNodeWithUnknownKeySaysThatItStaysValid`.

## A regression

An independent test of this fix removed one of two nodes with the same certificate, and later rebuilt the manager without the other. That node was not registered when the first list was built,
so the shared key was refused, and the node exited at its return as a removed one. Each unremoved entry of the list now counts as a user of its key
(`TestRebuildRefusesNoKeyThatMissingNodeSharesWithRemovedOne`).
