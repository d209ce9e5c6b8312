# In a network partition, one wrong clock of five set the cluster's time

**Found by** an independent test of expiry. Four nodes were cut off from the manager, and the fifth was 30 days ahead. After the step delay the time
followed it, and timers fired 7 days early.

**Cause.** The median was over the nodes that were not marked down. Five other rules had quorums of their own: the highest clock, the primary's, any two nodes,
and most registered nodes.

**Fix.** `findMedian` over all registered nodes is the only way in which wall clocks reach the cluster's time. The separate confirmation, suspected lag and
present time are gone: all three are now the one pending step. A rebuilt manager takes no median until its wait has ended, and counts silent nodes that hold replicas.
A step reaches the nodes only after its commit.

The same mistake was in a cluster's first second. The first node to register is a majority of one, and the unbounded samples of the next two could not refute a clock that was
ahead before the default table existed. A cluster without tables now follows the median's lower bound.

**Cost.** With half of the nodes down, the time is neither slewed nor stepped, and `accept-time` is refused until they return or are removed. After a reboot of all
machines, workflows wait for a majority of the nodes. The alternatives were to give handlers the time from before the outage, which once stamped Monday's charges as Friday, or
to believe the first two nodes, which fires dates early.

**Tests.** `TestClockAloneWithManagerFiresNoTimer` in the simulator, with the mutant `down-nodes-have-no-vote`; `TestMinorityOfNodesDoesNotConfirmTime` and
`TestFirstNodeDoesNotSetTimeOfFirstTable`. The simulator had missed the bug because it allowed any early timer once one clock was wrong under a short step delay.
One wrong clock no longer excuses anything there.
