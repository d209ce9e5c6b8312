# A split's parent took the space that its children needed

An independent test of splits killed one of three nodes just after a split, and overwrote the items, which took half of each disk. The node returned, filled its disk,
and never completed its children. The survivors' disks filled too, and refused about 80% of the writes.

**Cause.** A parent's replica was deleted only once every leaf was fully redundant, which needed its space. Obsolete replicas and quarantined stores had an exception for that cycle.

**Fix.** If a node lacks room for another replica of a leaf, an intact majority of that leaf suffices, provided that the node has the whole leaf, or is the only one
that can restore its redundancy. The second condition is that of a quarantined store. Unless the node has the leaf, the primary first reads all its data.

**Rejected.** A majority for every node that has both children. A voter that only restarts may still need the parent's last entries from the others, or it copies the children over the network.

**Wrong guess.** With a threshold of 85% of the disk, 300 of 4,200 overwrites were still refused, because the space returns only after a checkpoint. With the present rule none is.

**Tests.** `TestParentThatBlocksCopyOfChildIsDeleted`, `TestParentBesideItsChildrenLeavesFullDisk`. The simulator's deletion check accepts a majority only from a node whose disk has just been full.
