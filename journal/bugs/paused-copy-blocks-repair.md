# A full voter's paused copy blocked every repair

An independent test of [the failover with a full voter](full-voter-blocks-failover.md) found it. The primary's machine failed for good, and the failover reset the full voter.
The partition then kept one complete copy and refused puts beside two empty nodes, also after a drain and a removal.

**Causes.** Both rules waited for a quorum of consistent voters, which a copy that waits for space never completes.

1. A primary created a learner only once the stable index had reached the term's ConfigFinal entry.
2. The manager changed the voters only while a majority of the old ones was caught up. The real processes showed this after the first was fixed.

**Fix.** While a voter's copy is paused, a learner starts at ConfigFinal, and that voter's log counts for the old quorum of the change that adds the learner.

**Safety.** The learner's base is still a committed ConfigFinal. It lies beyond the stable index, but the learner votes only with complete data, and the change is ready only
when a consistent quorum of the new voters holds its ConfigChange entry. No obsolete replica is deleted before the partition is fully redundant.

**Cost.** That quorum needs the learner. If it fails between its seal and its acknowledgement, the change waits for it, for the failed voter, or for space.

**Rejected.** A learner that starts at the stable index: its base could be an earlier configuration, on which `canCreate` cannot decide whether it may replace a replica.

**Tests.** `TestLearnerReplacesVoterBesideResetFullVoter` fails without the first change, and the simulator's `TestVoterIsReplacedBesidePausedCopy` without the second.
