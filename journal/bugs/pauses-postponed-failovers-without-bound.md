# Repeated pauses of a manager member postponed failovers without a bound

**Found by** an independent test of placement, on real processes.

**Symptom.** A leader that ran for 50 of each 200 ms never declared a hung node dead. A follower that ran for 30 of each 200 ms kept a hung leader for a minute or more.

**Cause.** A timer that fired more than 50 ms late restarted the timeout, because the process may have unread messages. Four timeouts did so without a limit:
a node's probe, a rack's probe, a watcher's deadline and a follower's wait for its leader.

**Fix.** All four use `PauseLimiter`, which allows restarts until there have been 4 and they span 3 s. The failovers then took 4 to 7 s.

**Rejected.** Extending the timeout by the pause alone: after a pause that covers the deadline, the process would decide before it has read anything. A limit in
time alone fails likewise for one long pause, and a count alone is used up within 200 ms on an overloaded leader.

**Other timers.** The heartbeat timeout, the disk's stall and Raft's quorum check already add up the time in which the process runs. `--replace-delay` and the wait for a restarted
voter are committed. A new leader restarts only waits for evidence that it needs itself, and the delay of balancing. A pause of more than 1.25 s looks like the leader's
own isolation, and restarts its probes; such a leader loses its leadership, unless it is the only member.

**Tests.** `TestThrottledLeaderDeclaresOnlySilentNodeDead`, `TestThrottledLeaderDeclaresSilentRackDead`, `TestThrottledWatcherReportsSilentSubject` and
`TestThrottledFollowerReplacesHungLeader` failed without the fix.
