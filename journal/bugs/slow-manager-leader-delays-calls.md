# A slow disk of the manager's leader delayed calls without end

**Found by** an independent test of the witness. One of five nodes was down, and the leader's syncs took 160 ms. The median call took 600 ms, 2 to 3% failed,
and healthy primaries were replaced as stalled: 91 reconfigurations instead of 40. On three machines, one slow disk alone gave a median of 164 ms.

**Cause.** A leader applies an entry only after its own sync, and kept its leadership until one write was 0.5 s old. A primary excused its stall only by the age of
the node's open request, although it had also waited for the previous one.

**Fix.** The leader compares each of its writes with the time in which the followers commit it alone. After 2 s and 8 writes that each took 15 ms and 4 times as long,
it transfers the leadership. A primary adds the duration of the previous request, unless the manager refused its marks.

| Option | Verdict |
|---|---|
| A shorter `diskStallTimeout` | One late sync would cause an election, and equally slow disks would pass the leadership around |
| Choose the successor at the next tick | By then an equally slow follower has the same log, so two slow members of five could alternate. The choice is made at a commit |

With the fix, the first case has a median of 2 ms, a p99 of 12 ms and 39 reconfigurations. The second has 3 and 15 ms.

**Cost.** One election. A leader stays if every quorum needs a slow disk, and the status names no member whose disk is only slow.

**Tests.** `TestLeadershipMovesOffSlowDiskOnce`, `TestLeadershipStaysUnlessOwnDiskIsPersistentOutlier`, `TestWaitBehindPreviousRequestIsNoStallOfPrimary`.
