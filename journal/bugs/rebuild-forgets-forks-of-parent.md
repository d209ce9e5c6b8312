# After a split and a manager rebuild, the last copy of lost writes was deleted

An independent test of splits found it: a rollback lost 20 writes, the partition split, the manager was rebuilt, and the returning holder's replica of the parent was deleted.

**Cause.** Once the parent's replicas were gone, only the manager's record had its forks.

**Fix.** The SPLIT entry, and so the origin of both children, has the forks of the parent and of its ancestors. Each status of a leaf restores the parents' records, and a deletion needs such a status. The forks are kept by partition: a child's forks would invent conflicts with the entries that follow SPLIT in its parent's log. A split from before cluster version 6 has none, so a rebuilt manager quarantines a replica that has missed it.

**Test.** `TestLostWriteIsKeptAfterSplitsAndRebuild`.
