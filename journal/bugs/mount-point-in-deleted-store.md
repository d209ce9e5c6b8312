# A mount point in a deleted store prevented every start

**Found by** an independent test of the checks for unmounted volumes. The WAL had a volume of its own, which was replaced. The node was rebuilt, and each later start failed with EBUSY.

**Cause.** A start finishes the removal of deleted stores, and returned its error. A mount point cannot be removed.

**Fix.** The start ignores that error. The deletion itself has logged it.

**Test.** `TestMountPointInDeletedStoreDoesNotPreventStart`.
