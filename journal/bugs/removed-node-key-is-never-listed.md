# `node remove` succeeds, and the node's key is never refused (open)

**Found by** an independent test of recent fixes. With all servers up, the removed node's certificate still read an item, and nothing warned.

**Cause.** Until [the store list names it](removed-node-keeps-its-certificate.md), the key is only in `NodeRecord.Certificate`.

| Case | Why the record lacks the key |
|---|---|
| The node joins again with a new certificate while an unheard member delays the listing | `UpdateNode` overwrites it |
| The node has been down since a manager rebuild | The store list has no certificates of its nodes |
| The node has been down since the finalization of the upgrade | None was recorded |

**Not fixed.** No fix was tried, because each changes a stored format. The first case needs a list of pending keys in the manager's state, and the second each node's certificate in the store list.
In the third the cluster never knew the key, so the removal can only say so. Until then, replace the CA, as release 0.5.0 requires for every removal.

**Tests.** `TestKeyOfRemovedNodeIsRefusedAfterEarlyRejoin` and `TestKeyOfNodeMissingSinceRebuildIsRefused` are expected to fail. The third case has no test.
