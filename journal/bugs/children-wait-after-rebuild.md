# A rebuilt manager never created the children of a split

**Found by** the simulator's liveness check, in 1 of about 30,000 seeds with `-focus split`.

**Cause.** The rebuilt manager recorded the split just as the parent's quorum failed. The children had no members and no replica, so neither the return of a node nor its inventory made the manager look at them again. Their hashes stayed unavailable.

**Fix.** An inventory that shows a parent's replica marks each leaf below it that has no voters.

**Test.** `TestRebuildCreatesChildrenOnceTheirQuorumReturns` fails without the fix.
