# A manager leader in a distant zone delayed every call

**Found by** an independent test of the witness. Two zones were near each other and had the primaries, and the third was 40 ms away. Once its member had won an election,
the median call took 42 ms instead of 3 to 4, until the next election.

**Cause.** The distant voter is always late, so each call needs the witness. Nothing placed the leader.

**Fix.** Members with a zone measure their round trips by echoing the times in their messages, and report the round trip to their nearest quorum.
A leader whose own takes 10 ms, and 4 times that of a follower in another zone, transfers the leadership to it. The medians are then 3.7 and 4.4 ms.

| Option | Verdict |
|---|---|
| Transfer whenever commits are slow | The leadership would circulate among equally distant zones |
| Measure with status requests | Their answers also drive joins and stops |
| Compare mean round trips | A busy leader would look distant, and an election cures no overload. The minimum of 4 s is used |

Earlier releases ignore the three fields and report no round trip, so they are no candidates.

**Cost.** One election, and up to 33 bytes in each message between members with a zone. A distant leader stays for 10 s, or for 30 s if it was a successor.

**Limits.** The rule ignores where the primaries are. If one near member has a very slow disk, the two rules can pass the leadership between it and the distant one, at most once in 30 s in this direction.

**Tests.** `TestLeadershipLeavesDistantZoneOnce`, `TestLeadershipStaysWithoutNearerQuorum`.

## What it broke

An independent test gave one near member syncs of 300 ms. In a quiet cluster both near members had the same index, so the distant leader chose the first, which was the slow one. A successor tolerates its own stalls for 30 s.
A node then crashed, and nearly all calls with a timeout of 2 s failed for 27 to 29 s, in three runs of three. Without zones, and before this change, none failed.

**It is open, and the change stays:** the old bug took no fault and had no end, and this one takes a failing disk and a crash. Untried fixes are to exclude a candidate whose latest sync was slow, or to give such a successor no tolerance.

That test also found that both transfers come up to 30 s late in a small cluster: 26 s instead of 2 for a slow disk, and 35 s instead of 10 for a zone. A successor must have heard from the nodes in the last 1.25 s, and a follower gets only every 30th heartbeat.
Fixing that alone would probably make the first bug more frequent.
