# An abandoned quorum of a split partition kept serving after a manager rebuild

An independent test of splits found it. The abandoned nodes were up, and returned overwritten values for as long as the children lacked a quorum.

**Cause.** A parent's replica was abandoned only once a leaf had a primary with another recovery count. The rebuild sealed abandoned replicas of leaves only.

**Fix.** While a leaf has no primary, every replica of an ancestor that lacks the split is sealed. It is not quarantined, since it may be a voter from which a child has yet to clone.

**Test.** `TestRebuildDeposesAbandonedPrimaryOfSplitPartition`. That schedule stopped detecting the mutant `abandoned-parent-serves`: its rebuild waits for the abandoned nodes,
so the parent is still a leaf at their return, and is sealed as one. `TestAbandonedPrimaryOfSplitPartitionIsDeposedAfterRebuild` ends the wait first, and detects it.
