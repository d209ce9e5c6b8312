# One slow clock returned expired items after a reboot

**Partly open. Found by** an independent test of reboots. With one node down and one slow clock, gets returned items that had expired 25 s earlier.

**Cause.** In an unbounded gap, items were undecided up to the median's lower bound or the primary's wall clock. In a bare majority, one slow clock sets both.

**Fix.** They are undecided up to the median's upper bound, once the leader announces one. `TestItemsAreUndecidedUpToUpperBoundOfMedian` failed without that.

**Cost.** In a bare majority, one fast clock makes items unavailable up to a minute before their expiry.

**Open.** No bound exists before a majority has reported, in a leader's first 10 s, or if the clocks differ by over a minute. `TestSlowClockInBareMajorityReturnsNoExpiredItem` is expected to fail.
Making every item with a time to live undecided in a disputed gap ended that test's failure, and passed 500 simulator seeds. It was not adopted:
with one wrong clock and one dead node, none of those items could be read until an operator acts. It was not tested on real processes.
