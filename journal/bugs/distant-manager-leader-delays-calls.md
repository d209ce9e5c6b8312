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
