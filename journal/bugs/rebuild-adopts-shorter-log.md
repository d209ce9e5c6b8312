# A manager rebuild continued a shorter log than a voter had reported

An independent test of restores found it in two forms. A copy of a node had acknowledged writes, and its original took its place again. If the original had kept running, it and the third voter were a trusted quorum, and a holder with syncs of 100 ms lost the race: 100 of 100 puts were absent, without a fork. If it had restarted, a holder that crashed after its inventory was given 20 s.

**Cause.** The choice of the source used only the answers to Seal. A rebuilt manager has no record of copies, so for it a quorum does not prove that a longer log is uncommitted.

**Fix.** The first promotion waits for every voter whose inventory has an entry that the source lacks. A trailing ConfigChange entry does not count, since no write follows it. If that voter is unreachable, the wait is written to the partition's record, because the next leader gets no inventory from it. The first promotion also records a fork for any voter that it has not seen.

**Cost.** A voter that dies between its inventory and its Seal, with a write in flight, blocks its partitions until it returns or `node remove --force`. The simulator met that in 2 of 500 seeds with the focus on rebuilds, rollbacks and splits, and its check with a bare majority now waives it. A wait only for entries that are known to be committed would avoid this, but loses the last write, whose commit no record shows. A first promotion waits up to 100 ms instead of 2 ms for a reachable voter.

**Left.** The wait ends if the holder's node continues with another store.

**Tests.** `TestRebuildWaitsForLongerLogThatVoterHasReported`, `TestFirstPromotionAfterRebuildRecordsForkForSilentVoter`.

## A change of the leader before the Seal

A leader that failed after the rebuild's wait, and before a partition had a sealed quorum, lost a dead holder's report. The next leader no longer waited for that store, and the writes survived only in quarantine. A scripted schedule showed it. On real processes, the partition served after 14 s without the holder's last entry. With the fix it waits, and has the entry.

**Fix.** The commands that precede the end of the wait write each reported log that one of its voters may lack to the partition's record. A leader that fails earlier leaves the wait open, and the next one needs every inventory again.
Logs of an abandoned history, or without a committed fork, are omitted. A later report replaces the recorded one.

**Cost.** At most one more record for each partition in a rebuild, and only for one whose voters have reported different logs or have not all answered. It needs cluster version 6. A store that is named as missing and reports later is still recorded only once a quorum is sealed.

**Test.** `TestLeaderChangeBeforeSealKeepsReportOfLongerLog`.

## Replaced voters

An independent test of that fix let the current voters report equal logs and fail. Two replaced voters returned, one from a volume snapshot, and the next leader adopted their configuration: 20 of 20 acknowledged puts read as absent.
No log had been recorded, because none of its own voters lacked it.

Recording a log whenever any inventory had a shorter one did not suffice: a further independent test let the replaced voters return only after the wait. Every log is now recorded, which deleted the condition,
and costs one more record for every partition of a rebuild. That cost is not timed. For voters that were all replaced, a leader also adopts no log that ends before the term of a recorded log of another store.
No format has changed. `partition describe` and a forced recovery know the stores of the recorded logs too; at first the description named none of them, and then none without an inventory (`TestNewLeaderOfRebuildDescribesHoldersWithoutAnyInventory`).

**Tests.** `TestNewLeaderOfRebuildWaitsForVoterBesideReplacedOnes`, `TestNewLeaderOfRebuildAdoptsNoReplacedVotersThatReturnLate` and `TestNewLeaderOfRebuildAdoptsNoVotersThatWereAllReplaced`.
