# An overload of the network must end with its cause

All runs are of real processes on 8 cores of a 32-core VM that other jobs kept busy (load average 20 to 570). Unless a row says otherwise:
six nodes whose links `tbf` caps at 10 Mbit/s with a queue of 200 ms, BBR, 32 clients, `keelson bench -w tracking-cold` with a timeout of 5 s,
at half the peak, three times the peak, and half again. Each figure is one run, with an overload of 14 or 30 s.

The window that this file describes has been [replaced](overload-signals.md).

## Problem

At 88f09be, goodput fell to 1%, 27 healthy nodes were declared dead, and most calls still failed a minute after the overload.

Counters in the client showed the order of events. The queues filled in under a second, and nodes were declared dead. The messages of
their failovers waited in the same queues, so partitions stayed without a primary. `NOT_PRIMARY` was then 80 to 100% of the failed attempts, and
`OVERLOADED`, the only code under the retry budget, occurred 5 times. At half the peak, each call was still sent three times, beside
one or two locate requests.

## What each change gains

| Servers | Clients | Goodput, of the peak | Wrong verdicts | Recovery |
|---|---|---|---|---|
| 88f09be | 88f09be | 1% | 27 | none in 60 s |
| 88f09be | Budget. The window has no signal | 2% | 15 | none in 14 s |
| Link evidence in the failure detector, and shedding by backlog | 88f09be | 2% | 0 | none in 14 s |
| Only the time in the node | Budget, first window | 87%; 41% at 20 Mbit/s with 20 ms | 3; 1 | 2 s; none in 14 s |
| All | Window, no budget | 96% | 0 | 2 s |
| All | All | 96% | 0 | 2 s |

**Wrong guess: the retries are the cause.** The budget alone gains nothing: first attempts at three times the peak suffice, and TCP keeps them
all, long after their callers have given up. The window is the fix. The budget bounds what the window does not cover, which is locate requests and
outages, and no run here shows a gain for it. Dropping expired requests and `TCP_NOTSENT_LOWAT` were not measured in a cluster. Behind a blocked socket they
pass under 20 of 200 expired requests of 100 KiB.

## Results

No run had a wrong verdict. Attempts are requests and locate requests during the overload, for each successful call; for each offered call they are at most 0.7.

| Link; queue | Overload | Goodput | Attempts | Recovery, s |
|---|---|---|---|---|
| 10 Mbit/s; 200 ms | 3×, 30 s | 96, 96, 97% | 1.03 to 1.06 | 3, 2, 3 |
| The same with CUBIC | 3×, 30 s | 100% | 1.09 | 2 |
| 20 Mbit/s; 20 ms | 3×, 30 s | 91, 89, 89% | 1.14 to 1.18 | 3, 3, 3 |
| 10 Mbit/s; 50 ms | 1.5×, 10 s | 97% | 1.01 | 2 |
| 40 Mbit/s; 5 ms | 3×, 14 s | 84% | 1.17 | 4 |
| 2 Mbit/s; 500 ms | 3×, 14 s | 89% | **1.6**, mostly locate requests | 2 |
| No cap, all nodes on one core | 3×, 14 s | 110, 114%; 88f09be: 95, 86% | | 3, 3; 88f09be: 2, 2 |

**Not established.** With 30 s of CPU overload and a minute of observation, all five runs had failed calls after 28 to 57 s, between seconds without any. The load average
was 150 to 570. Two runs of 88f09be beside the last two failed after 9 and 50 s. That row needs a quiet machine.

A closed loop of `kv` on three one-core nodes, alternating, in thousands of calls a second: with 1,024 callers 200 to 292, against 216 to 224 at 88f09be, and with 8,192 callers
233 to 350, against 256 to 332.

The slowest call across a failover, in ms, of five alternating runs with 32 nodes in four racks:

| Fault | 88f09be | Now |
|---|---|---|
| Silent rack | 315, 348, 283, 342, 348 | 365, 311, 317, 303, 410 |
| Pause | 336, 228, 299, 330, 338 | 264, 342, 326, 279, 430 |
| SIGKILL | 101, 73, 75, 13, 18 | 12, 27, 23, 87, 164 |

The last run of this build was the slowest for each fault, also for SIGKILL, which waits for no timeout.

## The window

`retry.Window` limits a connection's calls in flight. Its signal is the round trip minus the time in the node, which each response states. The
whole latency would throttle a client for a slow disk, a handler or a quota. Six nodes and 32 clients fill these links with about one call on each
connection, so the limit goes below 1, as a pause after each response.

| Attempt | Result |
|---|---|
| Target of 25 ms. After 8 cuts in a row, the delay counts as the path's | At 20 Mbit/s with 20 ms: 69 and 98%, and no recovery in 13 s. The first burst takes over 8 rounds to drain, so half of the connections adopted the queue as their base, and their target then exceeded the buffer |
| The same with 256 clients | 72%. Each retransmission timeout looked like a silent node, and the clients sent three locate requests for each call |
| Adopt only a steady delay; search after 800 ms on a congested connection | 95 to 97%, and 88% with 256 clients. In a model, a few connections still adopted the queue, held it steady, and the others followed: 3 s of queue after 150 s |
| A target of 20 ms at all times | On paper: any path with more jitter is throttled for good |
| 100 ms until the link proves saturated, then 20 ms for 5 s. Only a connection that was not limited may adopt a delay, and the minimum ages only then (chosen) | The model's queue stays below 220 ms for 1 to 256 clients. Every 10 s the target returns to 100 ms, which costs a burst of losses in a small buffer |
| Cut only at the end of a round | At ten times the peak, the model's queue was still 2 s long after 5 s: it grows tenfold in each round. The first cut now follows any late response |
| Cut to a quarter when the primary reports a backlog | 92 and 80%, against 89 and 101% (`kv-write`, 2 KB). Not kept |
| Pause for any delay | With a load average of 200, a rolling restart on loopback failed 3 calls with a p99 of 1.8 s. That the window caused this is an inference. It now goes below 4 calls only if the node's TCP confirms a queue |

The window also ends a collapse without any cap. With 256 clients, 60,000 calls a second, and six nodes of 100 MiB on a core that they share with six busy loops,
goodput was 0 to 1,143 calls a second with the servers of 88f09be and either client, and 3,000 to 7,000 now. The backlog is probably in the nodes' sockets.

Cost: `BenchmarkRoundTrip` with 256 callers took
2.26 to 2.61 s of CPU time, against 2.46 to 2.49.

## The queue between nodes

Thirty-two client connections take most of a link from five peer connections, so replication queues in the sockets while clients see little delay.
`backlog.Monitor` samples `TCP_INFO` while requests are slow. A primary reports the age of its oldest unsent byte and TCP's queue delay, for the nearest quorum, so one slow voter
throttles nobody. It sheds from 250 ms. A link without acknowledgements counts as cut, because a client that is shed does not look for a new primary.

| Only the traffic between nodes is capped, at 5 Mbit/s | Goodput | Reconfigurations | Recovery |
|---|---|---|---|
| Report the backlog | 68% | 482 | 13 s |
| And TCP's queue delay, which rises before any backlog | 101% | 2 | 2 s |

The first burst still stalled primaries, and their replacements waited in the same queues. A primary now withholds its report of a stall in the first 6 s of a
congestion. That lowered the reconfigurations of `kv-write` from between 122 and 157 to 3 and 37, and with 256 clients from about 80 to 0.

## Verdicts

A watcher accepts any bytes in place of an overdue heartbeat, and both timeouts grow by three times TCP's queue delay above 45 ms. Bytes from before the heartbeat was due do not
count: they would add 17 ms to the mean failover, on paper. Longer probes for all had been [tried](bugs/saturated-network-causes-failovers.md). The two rules were measured only together.

**Still open.** On the starved core above, 5 of 23 sudden overloads had one verdict, and 1 of 7 with the servers of 88f09be.
The three with a log ended within 90 ms. In the one that was traced, the node had reported no lag and sent nothing for 350 ms, exactly like a paused one. Extending the probe by the watcher's own lag left 2 of 8, and was not kept.

## The budget

Three accounts pay for shed resends, other resends and locate requests. With one account, on paper, the polling for two dead nodes starves every resend. An accepted
resend returns its token, which replaces the exemption that a bulk loader needed. The first version let an uncertain write time out while it waited for a token behind a quota.

## Other clients

The HTTP port forwards through the Go client. With `bench --protocol grpc`, which limits nothing itself, goodput was 77% and recovery took 3 s: the refused calls share the link.
The TypeScript client has its own budget, and a window driven by HTTP/2 pings, which wait behind the connection's data and for nothing in the node. It is tested in a model only.
Workers redial at a fixed interval, and nodes bound their tasks. Probes and read rounds between nodes already backed off.

## Independent test and second reading

The load average was 200 to 460, and each figure is one run.

### The window did harm without an overload

| Condition | Before | Rule | After |
|---|---|---|---|
| A cluster doubles on one core beside 36 busy loops | Every round exceeded the target, so the limit stayed at 4. In a model 89% of the calls fail. A CI run had 63 errors, without a recorded message | An unconfirmed limit yields while over twice as many calls wait as are in flight | No error in two runs, none in the model. A client's path that becomes 200 ms longer fails no call in the model, instead of calls for 4 to 8 s |
| The round trip between zones is 300 ms for 1 s, then 30 ms again | 76% of the calls of 8 s failed. The cuts went on while TCP's average decayed, and the 30 ms then exceeded the target of 20 ms | No cut while that average falls, and a quorum delay counts from 45 ms | 0.5% |
| It becomes 200 ms for good | 80% failed until the end of the run. TCP keeps its minimum for 5 minutes | A quorum delay that stays above 120 ms for 4 s is ignored | Failures for 8 s |

The first rule costs a queue of up to 1.7 s in the model, on a link that only clients use, with the same goodput and recovery.

| What failed | Why |
|---|---|
| A floor that halves with each late round, from 128 | On a starved machine all rounds are late: 2,079 errors in one of two runs |
| No cut after any falling delay | Single samples of a lossy link fall by chance. One run at 40 Mbit/s with 5 ms had 55% and no recovery, though it shared its cores with other tests |
| A steady delay at the lowest limit refutes the confirmation | Throttled clients of a real overload see just that: 1 to 3 s of queue in the model |
| Adopt the longer path from the last five samples | The burst after the adoption has a backlog, which withdraws it for good |
| A standing delay from 80 ms | The target of 100 ms holds a real queue there |

**Still open.** [Since then](bugs/delay-spike-throttles-calls.md) only a backlog confirms a queue. After one, a step of 45 to 120 ms between nodes can hold the limit below 1 until TCP's minimum expires (shown on the Window alone). The node should keep a base delay of its own.

| Link; queue, with 30 s of overload | Before these rules: goodput, recovery, reconfigurations | With them |
|---|---|---|
| 10 Mbit/s; 200 ms | Not run again | 98%, 2 s, 0 |
| 20 Mbit/s; 20 ms | 96%, 2 s, 0 | 91%, 3 s, 0 |
| 40 Mbit/s; 5 ms | 90%, **11 s**, 19 | **78%, none in 60 s, 165**. Intermediate builds: 85%, 8 s, 115; 82%, 10 s, 137 |

**The last row missed the goal of 5 s before, and is worse now.** The cause was not traced. All of those builds have the yielding limit, and so small a buffer may confirm no queue.
A later run had 76%, 6 s and 27. Its responses had grown with the overload's writes, so half the peak then took 70% of the links. A model in which a lost call waits for 200 ms has 70% of the goodput too.
New clients had errors too in the last run of the table, which suggests that the reconfigurations left the primaries uneven.

### Failover

By counting, the timeouts of a silent node are unchanged: lag adds six times itself in both releases, and bytes from before a heartbeat is due add nothing. There was one real addition.
Unsent bytes for a silent peer counted as a backlog for 250 ms, which could add about 550 ms to each of the two timeouts on a busy link. For verdicts, the backlog now ends at the latest acknowledgement.
Doing so for shedding too was a mistake: at 20 Mbit/s with 20 ms it raised the recovery from 2 s to 4, 8 and 6 s, and the reconfigurations from 0 to 2, 30 and 10.
Whether that caused the slower runs above is not known, and failover was not measured again.

### Changed tests

| Test | Verdict |
|---|---|
| `TestOverloadOfLinksEndsWithItsCause`, lowered from 50 to 20% | Restored. The 43% preceded the confirmation by TCP. On one core beside 4 to 16 busy loops it has 62 to 82%. Beside 16, one of two subtests had the wrong verdict that is open above |
| The model's queue, raised from 250 to 500 ms | Restored. The model is deterministic, and stays below 180 ms |
| `TestVerdictAfterRepeatedPausesTakesUnderOneSecond` | Stricter, but its interval had changed from 3 to 6 s. It now runs both |
| `TestNodeBehindSaturatedLinkIsNotDeclaredDead` | Accepted. It now needs a measured delay, without which the node equals a paused one |
| `TestFirstSuspicionTime` | Accepted. What the cap takes from the watcher, the probe gets, unless only that node lags |
| `TestClientStartStormOnSlowDisks` | Unchanged. At a load average of 400 it takes 31.0 s of the allowed 30, and 31.4 and 31.7 s at 88f09be |
