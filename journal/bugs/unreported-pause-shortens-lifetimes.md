# An unreported pause of a primary shortened delays and times to live

**Partly open. Found by** an independent test of clocks. With the manager down, a primary's monotonic clock omitted a pause of 8 s. A delay and a time to live of 15 s
then ended after 7.1 s. With the manager up and a pause of 0.25 s, they ended after 14.8 s.

**Cause.** Only the manager's response corrected a node's time, so without a manager everything that started after the pause was short, for as long as that lasted.

**Fix.** Without a leader, peer heartbeats carry the time, and a node advances as far as two clocks agree. One is not enough, since a single fast clock would lead the cluster.
A jump of the node's own wall clock covers the requests that precede those heartbeats. A delay or a time to live is lengthened by a jump of up to 1 s, and refused for a larger one. Both now end after 15.0 to 15.1 s in the two cases.

**Wrong guess.** A first version let every delay start at the later time, and relied on the age if the jump was a step. The promise check's `Clocks` run found requests of 1 h with deadlines
2.5 s late, the age's allowance for drift. A restart would have added its downtime. `TestNoDelayStartsWhileLongPauseIsSuspected` keeps that case.

**Tests.** `TestPeersCorrectUnreportedPauseWithoutManager`, `TestJumpOfWallClockShowsUnreportedPause`, `TestSuspectedPauseShortensNoTimeToLive` and
`TestDelayThatStartsDuringSuspectedPauseKeepsItsLength`.

**Cost.** No message and no wait in normal operation. After a step forward of a node's wall clock, its puts with a time to live, delayed messages and steps that start a delay are refused for 1.5 to 4 s, and are repeated.

**Open.** If the wall clock omits the pause too, the requests that run before the first message of the manager or two peers are still short.
`TestLifetimeStartsAfterPauseThatAllClocksOmit` is expected to fail. The node's state then equals that without a pause, so only another machine can tell. These were rejected without being built:

| Option | Why not |
|---|---|
| A follower rejects an entry whose time lags | The entry is already in the primary's log, with its expiry time. Only a new configuration can replace it, so the partition would stop while the manager is down, and so it would after any slow message |
| A round of confirmation before each such write | Adds a round trip to every put with a time to live and to every step with a timer |
| The node drops its time at a jump of its wall clock | Needs the same jump, and would stop workflows at each step of one clock |
