# A voter that was replaced before a split could not restore a lost range

An independent test of splits truncated the runs of all present voters. `force-recover --source` refused the replaced voter, and the advised `discard-lost` let the cluster delete its intact replica.

**Cause.** Only obsolete replicas of the leaf itself were sources.

**Fix.** A node's name also selects its replica of an ancestor. The recovery quarantines that replica and imports the leaf's share, so it stays for the other leaves. `partition describe` and the plan of `discard-lost` name the node.

The first version failed in one of two runs on real processes: between the quarantine and the next inventory, the replica was in no list, and the repeated call was refused. Its own answer now lists it.

**Test.** `TestForcedRecoveryFromVoterThatWasReplacedBeforeSplit`.
