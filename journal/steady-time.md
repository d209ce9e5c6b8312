# One steady time and one committed offset

This replaces the cold starts, gaps and present time of [Age and cluster time](cluster-time.md).

## Problem

After a reboot, release 0.4.0 tried to be right both if the outage was real and if the clocks were wrong. It resumed from the stored time,
showed handlers the median, and refused the items between the two. Clocks that are ahead by D and an outage that is longer by D give equal
inputs, so each fix moved the error. Eight known issues were left, among them:

- After any power loss, scans failed for 70 minutes or until an operator ran `accept-time --settle`.
- A slow clock in a bare majority returned expired items, and timers at a date fired out of order.
- Accepting an outage took the handlers' time back by a message delay: timers of 500 ms saw 416 to 423 ms.
- Seed 7730012953 (`-outages`): after a crash of 9 s without a reboot, only nodes without replicas returned, and the downtime became a step.

## Options

| Option | Result |
|---|---|
| Keep both hypotheses, and patch the cases | Four kinds of gap, nine clock getters, and the issues above |
| Always wait for the step delay after a reboot | Safe and small, but every power loss stops workflows for 10 minutes. It remains as `--max-outage 0` |
| Count an outage as elapsed, if the clocks that say so are plausible (chosen) | Exact within seconds. A wrong, synchronized majority at a reboot is believed, up to 24 hours |

The rules were first checked in a random model of 3 to 7 nodes with drift, delays of up to 9 s, cuts, reboots and suspends. Its 12 rules are
the first mutants in `internal/testing/sim/mutate/clock.go`. Four things changed on the way to the code:

**Hardware clocks.** A whole site can boot hours off until NTP corrects it, which is a plausible outage. So a wall clock votes only once `adjtimex`
reports it as synchronized, or after an uptime of the step delay. With that rule, 27,000 schedules of the model had no violation. Without it, 148 of 300
schedules with such a boot had a wrong time. The rule alone would stop a machine without NTP after a mere restart, because a node without replicas stores no time.
A wall clock therefore also votes if a running clock agrees with it, or the time that the manager has committed during the same boot. A new cluster
waits for nothing, and `keelson dev` has a step delay of 1 s. Steps count every wall clock: they must persist for the step delay anyway.

**An interval instead of a midpoint.** The model's first draft started each leader at the median's lower bound, and lost time at every election. Its second took
the midpoint, which can be 0.5 s ahead. The simulator has always required at most 10 ms with correct clocks. So the leader keeps the whole interval, only narrows it, and
sends its width. A node keeps its own clock, or takes its wall clock, within that interval. Both variants passed the same 27,000 schedules at the model's
tolerance of 3 s. The interval also passes a new oracle of 10 ms in both directions, at every WAL record.

**Slow responses.** A first version let a running clock use any response, since its bounds hold at any round trip. They do not if the leader was paused
without a report: `TestPauseOfLeaderMovesNoTime` lost 0.9 s. A round trip above 0.5 s is ignored, as in the model. The time for which the leader holds a response for a commit
does not count, or a slow manager disk would keep the time from every node.

**Suspends.** A request can precede the first heartbeat after a suspend. Release 0.4.0 asked the kernel only when the wall clock had jumped. The new oracle
found a clock that stepped back by the length of the suspend, which hid it. Asking in each hold of a shard took 380 to 420 ns. Asking only when a reading is used
gains nothing, because every read and write uses one. A hold now asks if the monotonic or the wall clock has moved by 1 ms since the last answer. A whole reading then takes 31 to 35 ns
at 100,000 holds a second (`BenchmarkRead`, three runs on a loaded machine). To hide, a suspend and a step back that cancels it must both fall into that millisecond, and they hide for no longer.

**Waking the timers.** A queue of timers sleeps for up to 30 s, so timers were that late after a suspend or an accepted step. A test with 15 steps took 334 s.
The node now wakes the queues when it gets the time or a step, which replaces their polling while a step is pending. A first version also started the sweep there,
and the simulator found it moving the timers of a paused table in 7 of 4,000 seeds.

**A rebuild without any stored time** first waited for the step delay, as in release 0.4.0. Workflows now wait with it, and the simulator found that in clusters whose
manager was lost before their first time. A rebuild already waits for the holders of replicas, so synchronized clocks start the time at once.

## Stored data

Nothing new is stored before cluster version 5, and release 0.4.0 refuses unknown fields. So the WAL holds the time *of the last reading*, whose age then needs no field,
and the suspended seconds are added to the boot ID. A sweep after a step back was triggered by the date minus the age, in which a later outage can hide
the step. From version 5 on, the same record also holds the sum of the steps.

## Results

| | Before | After |
|---|---|---|
| First scan and overdue timer after a power loss, from the start of the processes | 70 and 10 minutes by its rules, or an operator | 0.5 and 1.0 s (two runs, 3 nodes) |
| Timers of 500 ms that see less, after a reboot with a manager latency of 80 ms | those that span the step | 0 of 4,037 steps |
| Lines in `clustertime` | 1,039 | 791 |
| Lines in the manager and the backup | 283 | 216 |
| Lines in `timestep.go`, and in the clock and expiry files of `replica` and `kv` | 770 | 661 |

With all later fixes, the files of clocks, timers and the expiry's clock have 2,247 lines against 2,446, and `clustertime` has 917 of them.
The estimate for `clustertime` was 400 lines. It omitted the synchronization rule, the status, the stored anchors and the readers of release 0.4.0.
`timestep.go` did not shrink: it gained the wait for the time, and the second trigger of the sweep.

## Checks that changed

- The reproduction of the 416 ms timer first required a pending step after the reboot. There is none now, so its set-up fails on a correct design. The result above is from
  a copy that requires the opposite.
- The simulator's wrong clocks report that they are not synchronized, except in 30% of the seeds. Early timers and early expiry are excused only if most clocks were wrong, had a vote, and a node
  lacked its running clock. Expiry had no such excuse before, and timers had one for every accepted step. An outage is no longer excused as a pending step.
- A cluster's first time comes from any wall clocks, and can follow its first table by a few heartbeats. The oracle treats wrong clocks in that interval like those before the first table.
- The promise check no longer allows handlers to see wrong clocks after a cold start. Its scenarios with reboots use only errors beyond `--max-outage`, and require progress after the correction instead of before.
  With an error of one hour, three of five nodes lost their clocks in one run, and the time followed, as the assumption says.

## Second reading

An independent check ran real servers for 150 s in each of five set-ups: this release, round trips to the manager of up to 460 ms, and three mixes with release 0.4.0. It rebooted all or
some machines, gave one node a wrong clock, and reported suspends of one node, of the managers or of all. Of 54,792 puts with a time to live, none expired early or late
by 0.1 s (0.5 s with the delays), and none returned. None of 5,403 timers saw less than its delay. Every scan succeeded again within 1.7 s of the last start, or 3.6 s with the delays.
That run had the first four of these fixes:

| Find | Evidence | Fix |
|---|---|---|
| A reboot with both releases waited for 10 minutes | real servers, with either role old | a synchronized clock of this release confirms the median: the leader's for old nodes, a node's for an old leader |
| The wait for a commit counted as round trip if the node had sent another heartbeat, so slow commits kept the time from it | the code | each response has its own arrival time |
| A rebuild lost a step that only late nodes had stored, which shortened delays by it | the code | the leader takes the higher sum. That needed [timelines](#timelines) |
| A backup carried an unsettled step back, so a cluster with the right date ended its delays early | the code | it stores the sum of the latest date that may be right |
| After a step, a reboot of half the nodes and a leader change, running and wall clocks tied until the running ones expired | seeds 36400916 and 36401768 (`-focus clock,expiry`), without the final `accept-time` | the wall clocks decide after the step delay, as a step |
| Rebooted nodes with wrong clocks made an outage, although a running clock showed that there was none | the code | that median waits, and is then a step |

The status also names a node whose round trips keep the time from it. One guess was wrong: the first node of a new cluster does not set its time alone, because
the default table waits for active nodes, whose samples are bounded.

| Change of a check | Verdict |
|---|---|
| The reproduction of the 416 ms timer | Its set-up rejects a correct design: it requires that an outage is a pending step. With that line alone inverted, 0 of 2,456 steps are short. `TestStepInSlowResponseTakesNoTimeBack` keeps its cause, for a real step |
| Early timers and expiry after a wrong majority | Necessary, but too wide: an error of 10 ms on two nodes excused any loss. The excuse is now the sum of the injected errors, and needs two nodes without the time |
| Wrong clocks before the first time | Necessary: nothing stored can contradict them |
| `accept-time` at the final heal | It hid the tie above. It now runs only with the default step delay, which outlasts a run: in 565 of 2,000 focused seeds |
| The promise check's reboots | Waiting is the new promise, and the checker is stricter than before. The error of one hour was lost, and has returned with unsynchronized clocks |
| The scripted mutant of unlogged expiry | The seeded run was slow because the mutant left scans waiting for an entry that it never proposed: 2 of 200 seeds ran to the limit of 5 million events. The server has no such loop. Both mutants run now |
| The test of unsynchronized clocks, which skipped on a host with NTP | It runs everywhere: a seccomp filter refuses `adjtimex` to rebooted servers |
| The assumption on wrong majorities | Refuted where a running clock reports, which is fixed. It stands otherwise, also with a pending step before the reboot, which may have been corrected during a longer outage. It had omitted clocks that were behind until the reboot |
| The assumption on unreported pauses | It stands, but had omitted a pause of one node, which only the next message can reveal |

## Timelines

The correction of a missed step was the only place where the steady time stepped, and running clocks could not tell. Committing it before its use was no fix: it was
already committed, and the nodes that had not heard it voted with the old steady time. Tests of that one weakness found five more:

| After a rebuild has missed a step of an hour | Before |
|---|---|
| The leader fails right after the correction | date and expiry an hour ahead |
| The late node reports to a leader that has no time yet, or to a second rebuild | the date an hour ahead |
| A node receives the correction with a round trip of 0.4 s | expiry 0.2 s ahead |
| The rebuilt cluster has accepted a step of its own, so the revisions are equal | no correction |
| The clocks had kept running, so nothing needed a correction | the steady time an hour back |

| Option | Result |
|---|---|
| Delete the correction | Simplest, but delays stay short although the evidence has arrived |
| A clock that has missed a revision gets no vote, or its wall clock chooses | After an ordinary step and a leader change, wrong wall clocks would make an outage |
| The revision's high half names the steady time's history (chosen) | No new field, and release 0.4.0 still orders revisions. Every case above is exact |

One case remains: a late node whose step is older than the rebuilt cluster's second one looks like a node that has missed a step back, and corrects nothing. Like the time before
its return, that falls under the assumption that the clocks were right before the reboot.

**Restores.** A restore into the same cluster took the higher of two sums, in case a rebuild had lost one, and so undid every step back. A backup now stores the revision.
If the present one continues it, nothing was lost, and the sum stays.

**Messages without the time** carried the stored time, or a wall clock, and overtook the timers of an outage. Refusing them would stop producers for up to 10 minutes. Ordering them after
all timers that are due when the time returns would let a timeout overtake the message that cancels it. They store the age instead, which gives the exact date unless there is another outage.
That date is written back before the first attempt, so a failed message stays first. A skip without the time saw no due timer, and answered that the failed one was cancelled; it now waits.

| The other fixes of the second reading | Verdict from the code |
|---|---|
| The wait for a commit, the tie, and the backup's sum | They stand |
| A running clock refutes an outage | Only while it votes. With a step delay above 1,000 s, or leader changes, the wrong majority then counts. The assumption now says so |
| Confirmation across releases | After a restart of all servers without a reboot, an old leader reports a real step like an outage, and a new node without a running clock follows it at once. No field tells them apart, so the assumption now includes that |
