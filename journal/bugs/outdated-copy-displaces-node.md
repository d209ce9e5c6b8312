# An outdated copy of a node displaced the running node

## Symptom

[The verdicts about directories](../directory-verdicts.md) left this open, and an independent test on real processes reproduced it. Two copies
of a directory are taken while the node is cut off from the manager. The node restarts from the older one, a peer's mark exposes that, and it
continues on a new store. The peer restarts and forgets its mark. The newer copy then starts at another address. It became a voter, and the
running node exited after 2 s.

## Cause

Of two running processes, the one whose store has more votes stayed, if it met the manager's mark. A node that is being rebuilt has no vote,
and the mark can have any age. A node on an emptied disk could be displaced in the same way.

## Fix

A directory away from its store's last active address no longer wins by votes in two cases:

- The running process has quarantined that store. Its directory holds the store, so the other one is a copy. The heartbeat tells this, so
  the rule does not wait for an inventory.
- The store's mark was not recent when the node left it, and every partition of the store has a reachable quorum without it.

Passing the peer's mark to the manager was the obvious fix, and is not enough: if the manager's own mark exposes the rollback, or the disk is
empty, no peer is ever asked about the store. Refusing every directory at another address would keep a moved volume from restoring a quorum.

## Cost

A complete volume that is moved to another address while its node runs on an empty directory is refused if the node was silent for over 6 s
and no quorum needs the volume. Its replicas are rebuilt, unless the operator stops the other process first. The node record has a new field,
which earlier releases ignore.

## Tests

`TestCopyAtAnotherAddressDoesNotDisplaceRunningNode` fails in both cases without the fix. `TestMovedVolumeWithStaleMarkReturnsForQuorum` covers
the exception. Three cases of `TestCopyBehindQuarantinedStoreDoesNotDisplaceRunningNode` expected this displacement. In that test the copy now starts
at the last active address, where the comparison of the WALs still decides.
