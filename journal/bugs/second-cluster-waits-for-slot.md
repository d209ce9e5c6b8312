# A test with two clusters could deadlock the suite

**Found by** a run of all tests, in which one test held a cluster for over 4 minutes while the others ran one at a time.

**Cause.** That test held one slot and waited for a second. An exclusive test takes all slots in order, so it held the lower ones and waited for that one. Had the first held
the last slot, neither would have continued. An earlier run's timeouts, which were put down to a loaded machine, may have had this cause.

**Fix.** All clusters of a test and its subtests share one slot.

**Test.** `TestClustersOfOneTestShareOneSlot`.
