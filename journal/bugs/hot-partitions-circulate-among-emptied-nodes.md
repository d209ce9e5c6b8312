# Two hot partitions keep moving among emptied nodes

**State: open.** It costs short pauses and an uneven load, and no data.

**Found by** the simulator: seed 91000122487 at `d5df69ef`. It has four nodes and two partitions that each take half of one. Up to six primaries moved together seven times, last 5 minutes 20 s after the faults.

**Cause.** A node has a surplus only if it is costlier than most peers whose weight is not 0. Once two nodes are empty, its only such peer has the other hot partition. So it passes for slow, and its weight falls to 0.
The first node whose weight rises then gets all its primaries, because a node with the weight 0 is emptied whatever that does to the target. It saturates in turn. Only the backoff after each relapse slows the cycle.

**Tried.** With a surplus for any CPU outlier whose peers mostly have the weight 0, the seed passes, and so do the tests of the weights. Its primaries still moved for over 4 minutes, and a node that is really slow would
keep primaries. The change was not kept. Refusing a move from an emptied node that saturates the target is untried.

**Test.** `TestNodeWithHotPartitionKeepsWeightBesideEmptiedPeers` is expected to fail.
