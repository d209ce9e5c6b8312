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

**Cost.** One election, and up to 33 bytes in each message between members with a zone. A distant leader stays for 10 s, or for 30 s if it has replaced a leader with a slow disk.

**Limits.** The rule ignores where the primaries are.

**Tests.** `TestLeadershipLeavesDistantZoneOnce`, `TestLeadershipStaysWithoutNearerQuorum`.

## What it broke

An independent test gave one near member syncs of 300 ms. In a quiet cluster both near members had the same index, so the distant leader chose the first, which was the slow one. A successor tolerates its own stalls for 30 s.
A node then crashed, and nearly all calls with a timeout of 2 s failed for 27 to 29 s, in three runs of three. Without zones, and before this change, none failed.

That test also found that both transfers came up to 30 s late in a small cluster.

**Causes.** The leader knew nothing about a follower's disk. Every successor got the tolerance that is meant for a group of slow disks. And a successor must have heard from a node in the last 1.25 s,
but a follower got only every 30th heartbeat, at the same time from all nodes that had started together. The last cause made the outage long: the tolerance alone allows 5 s.

**Fix.**

- Each message carries the duration of its sender's latest write. A distant leader skips a member whose disk is slower by the round trip that it would save. Any other transfer, as after SIGTERM, avoids a slow disk among equal logs.
- A successor is tolerant only if its predecessor's write took 15 ms.
- A node broadcasts every (N/4)th heartbeat, at most every 30th, at an offset from its ID. A follower therefore gets about four a second.

| Three members and three nodes, as processes | Before | After |
|---|--:|--:|
| The leader is 40 ms away, a near member's syncs take 300 ms, and a node crashes: failed calls | 192 of 970, for 26 s | 0 of 2,912 |
| Transfer from a distant leader | 36 s | 9.9 s |
| Transfer from a leader with syncs of 100 ms, two runs | 27 and 30 s | 2.3 s |

Accepting a contact of 31 s ago was rejected, because a follower that has been cut off since would get the leadership again and again.

**Cost.** Up to 12 bytes in each message between members, and up to 7 heartbeats a second for each follower in a cluster of under 120 nodes. A member of an earlier release reports no duration, and counts as fast.
A disk that becomes slow after the group's last write is chosen once, and its member hands over after 2 s and 8 writes.

**Tests.** `TestDistantLeaderSkipsMemberWithSlowDisk`, `TestSuccessorOfDistantLeaderToleratesNoSlowDisk`, `TestStoppingLeaderSkipsMemberWithSlowDisk`, `TestFollowerGetsHeartbeatsInEveryIntervalAtAnyClusterSize`.
`TestSilentLeaderStartsSearchAtLearnedAndConfiguredAddresses` expects no heartbeat to a follower, so its cluster now has 120 nodes.
