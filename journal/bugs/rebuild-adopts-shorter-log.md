# A manager rebuild continued a shorter log than a voter had reported

An independent test of restores found it in two forms. A copy of a node had acknowledged writes, and its original took its place again. If the original had kept running, it and the third voter were a trusted quorum, and a holder with syncs of 100 ms lost the race: 100 of 100 puts were absent, without a fork. If it had restarted, a holder that crashed after its inventory was given 20 s.

**Cause.** The choice of the source used only the answers to Seal. A rebuilt manager has no record of copies, so for it a quorum does not prove that a longer log is uncommitted.

**Fix.** The first promotion waits for every voter whose inventory has an entry that the source lacks. A trailing ConfigChange entry does not count, since no write follows it. If that voter is unreachable, the wait is written to the partition's record, because the next leader gets no inventory from it. The first promotion also records a fork for any voter that it has not seen.

**Cost.** A voter that dies between its inventory and its Seal, with a write in flight, blocks its partitions until it returns or `node remove --force`. The simulator met that in 2 of 500 seeds with the focus on rebuilds, rollbacks and splits, and its check with a bare majority now waives it. A wait only for entries that are known to be committed would avoid this, but loses the last write, whose commit no record shows. A first promotion waits up to 100 ms instead of 2 ms for a reachable voter.

**Left.** A leader that fails after the rebuild's wait and before a partition has a sealed quorum loses a dead holder's report. The fork then keeps those writes in quarantine or a suffix. The wait also ends if the holder's node continues with another store.

**Tests.** `TestRebuildWaitsForLongerLogThatVoterHasReported`, `TestFirstPromotionAfterRebuildRecordsForkForSilentVoter`.
