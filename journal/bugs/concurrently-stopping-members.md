# Two stopping manager members counted each other

An independent test of shutdowns found it. Two of three members got SIGTERM within 100 ms, and both exited despite `--quorum-wait`.

**Cause.** `PollOtherVoters` counted a voter whose answer said that it was stopping.

**Fix.** Such a voter does not count. If members then block each other, those with higher IDs withdraw their announcement, and need new answers after repeating it.
Of the members that exit, the last to announce has therefore counted none of the others.

**Rejected.** Counting a stopping voter with a higher ID: it may already be about to exit on an earlier answer.

**Cost.** Of simultaneous exits, the later ones take about a second longer. A member of an earlier release still counts stopping voters.

**Tests.** `TestConcurrentlyStoppingMembersKeepQuorum` fails without the fix. `TestAllMembersExitWhenAllAreStopping` covers a shutdown.

## The leader and a follower

An independent test of this fix stopped the leader and a follower together, and lost the quorum in 7 of 20 rounds. The follower took the election after the leader's exit for a group
without a quorum to keep. That state, and one in which all voters that answer are stopping, must now last for 3 s, unless every voter has answered. When all members stop, the last ones
can therefore exit a few seconds later. Test: `TestStoppingMemberWaitsThroughElection`.
