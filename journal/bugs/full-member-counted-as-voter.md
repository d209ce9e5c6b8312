# A manager member with a full disk counted as a voter

**Found by** an independent test of placement, on real processes.

**Symptom.** The disk of one follower of three was full. The status and its `/readyz` were clean, so the other follower could be removed, or exited under
`--quorum-wait`. The manager then had no leader.

**Cause.** Any recent message made a member count, and no message said that it could not write. By reading, a cut link between the two followers was as invisible.

**Fix.** A member's messages say whether a write has been pending for 3 s, and which voters it has not heard for 5 s. `listWorkingVoters` serves removals,
retirements and stops. The status names such members, and one that has been a learner for 10 s.

**Cost.** One message a second between two followers.

**Tests.** `TestMemberThatCannotWriteCountsInNoQuorum` and `TestLeaderIsNeededWhileFollowersAreCutFromEachOther` failed without the fix.
`TestAllMembersExitWhenNoneCanWrite` guards the shutdown of a cluster whose disks are all full.
