# Who knows that a link is overloaded

## Problem

The [first window](saturated-links.md#the-window) inferred a queue from four delays. One backlog let it fall below one call for 30 s, and each delay renewed that. `WaitPolicy` then refused calls
after half of their timeout, or at once. A pause of the host, a longer path and the burst after a heal all looked like that queue. On 500 machines 0.13% of the calls failed, mostly by this refusal.

The goal: a call fails for overload only while a node is overloaded, and an overload ends with its cause.

An independent test then found four regressions. [The resumed calls' limit is deleted](bugs/resume-limit-refused-slow-calls.md), [a stall is withheld only for a congested quorum](bugs/withheld-stall-kept-cut-off-primary.md),
[the base delay follows a longer path](bugs/distant-client-stayed-at-four-calls.md), and [random loss is told from a full queue](bugs/random-loss-throttles-calls.md). Another found [a fault on full uplinks](bugs/full-uplink-lost-goodput.md). The figures below precede that.

## Designs

- **Floor of 1.** `minWindowLimit = 1` in e52fa8eb, which removes the pauses.
- **Reports (chosen).** The primary reports what TCP tells it, and the window follows that. Waiting calls fail only near their deadline.

All runs are of real processes: six nodes, 32 clients and `tracking-cold` with a timeout of 5 s, unless a row says otherwise. The three builds ran side by side on disjoint cores of a quiet 32-core machine, three times.
An overload is three times the peak for 14 s, followed by half the peak. Links are capped by `tbf`, with BBR. The last column also has this release's other changes, such as the balancer's.

| Case | Figure | e52fa8eb | Floor of 1 | Reports |
|---|---|---|---|---|
| 10 Mbit/s, queue of 200 ms | Goodput, % of the peak | 98, 86, 89 | 95, 84, 83 | 104, 110, 108 |
| | Failed calls that started afterwards | 1,657; 1,632; 2,281 | 1,936; 1,462; 1,622 | 0; 0; 0 |
| 40 Mbit/s, 5 ms | Goodput | 85, 82, 86 | 92, 91, 87 | 93, 98, 95 |
| | Failed afterwards | 9,473; 7,774; 10,486 | 11,287; 8,132; 10,049 | 3; 3; 2 |
| | Reconfigurations | 45, 61, 37 | 37, 37, 64 | 0, 0, 0 |
| 4 Mbit/s, 200 ms, 256 clients | Goodput | 94, 76, 89 | **12, 6, 3** | 106, 112, 105 |
| | Failed afterwards | 673; 782; 744 | 6,708; 7,059; 6,179 | 1; 1; 2 |
| 4 Mbit/s, 200 ms, four nodes, 16 clients, puts of 2 KB | Goodput | 58, 71, 38 | 59, 55, 57 | 99, 97, 95 |
| | Failed afterwards | 119; 99; 311 | 136; 150; 120 | 13; 20; 4 |
| 3,000 calls/s. The links have 2 Mbit/s for 0.6 s, and the round trip between three zones then becomes 110 ms | Failed in 24 s | 24,198; 271; 9,764 | 6,455; 3,554; 0 | **21; 34; 417** |
| | In the last 10 s | 10,298; 271; 4,152 | 3,024; 1,747; 0 | 0; 0; 0 |
| 5,000 calls/s. Two nodes and their link stop for 22 to 220 ms at a time | Failed | 1; 0; 186 | 275; 0; 0 | 3; 0; 0 |
| 3,000 calls/s on 14 Mbit/s. Four nodes are cut off for 7 s | Failed calls that started after the heal | 1,896; 803; 1,389 | 273; 373; 654 | 0; 0; **590** |

Goodput counts calls by their start, so it exceeds 100% where the last calls of the overload succeed after it.
With a floor of 1, 1,536 connections hold nearly a second of calls in the network, and the cluster collapses. So the pauses stay, but only a report causes them.

**Shedding alone was not built.** A refused put has already crossed the link, and three times the peak of them fills it. gRPC callers, who only get refusals, had [77%](saturated-links.md#other-clients).
A report is the same statement of the node, made before the queue is long and without wasting a call. The node still sheds from a backlog of 250 ms.

With an overload of 30 s and a minute of observation, the link of 10 Mbit/s had 99, 98 and 99%. That of 40 Mbit/s had 86% in one run, and **77, 77 and 74% in three on the quiet machine, against a goal of 80%.**
None had a reconfiguration, a wrong verdict or failures after its first second. In those three, only a third of the successes took under 1 s, against nine tenths in the other. The generator had three cores for over 100,000 waiting calls,
so it may have been the limit. That was not traced. The responses also grow with the overload's writes.

## The reports

| Field | Meaning | Why a pause or a longer path does not cause it |
|---|---|---|
| `backlog_ms` | The mean age that the oldest unsent byte had at the latest acknowledgement | After a pause, the first acknowledgements release everything. On a longer path it ends once TCP has adapted |
| `loss_percent` | The part of the samples with TCP in the state `CWR` or `Recovery` | A pause leads to `Loss`, which does not count |
| `was_congested` | Either has occurred in the last 2 s | No delay renews it |

Each describes the nearest quorum. While `was_congested` holds, a client also cuts for 50 ms of its own delay, down to one call. Otherwise it tolerates half of the timeout, up to 1 s, and keeps 4 calls.
`quorum_delay_ms`, the standing delay, the adoption of a path, the confirmation, the yielding limit and the early refusal are gone.

## Steps

One run each, on two to six cores of a shared machine. Each row adds to the kept ones above it.

| Step | Case | Result |
|---|---|---|
| Only the backlog before the latest acknowledgement; calls wait in order of arrival | 10 Mbit/s, 200 ms | 87%, recovery in 3 s, 10 reconfigurations. With CUBIC 82% |
| Wait for 7/8 of the timeout, newest first once the oldest has used half | The same | 101%. The longer path and the heal fail no new call |
| | 40 Mbit/s, 5 ms | **60%**, 8 s, 100 reconfigurations; the queues dropped 30 to 60% of the packets |
| Report retransmissions. Not kept | The same | 53%, 7 s, 162. The report stayed 0 |
| Report `CWR`; cut by up to 4; grow slowly for 1 s after a cut | The same | 93%, 0 s, 0 |
| Only the switch drops packets: 8 Mbit/s, 5 ms | | **49%**, 7 s, 340. The first window had 84%, 3 s, 91 |
| Report the share of `CWR` and `Recovery` | The same | 93%, 4 s, 122 |
| | 256 clients | **12 to 18%**: 10,000 locate requests a second, beside a capacity of 1,900 calls |
| One locate request a second on a congested connection | The same | 36%, with 633 reconfigurations |
| No stall is reported while a voter's link is congested | The same | 82%, 6 s, 0 |
| | Puts of 2 KB | **60%**, no recovery in 10 s. With round trips above 250 ms, a link counted as cut and reported nothing |
| Average the backlog, and keep it between acknowledgements | The same | 124%, 8 s |
| `was_congested` | The same | 109%, 0 s. But 160 calls failed on the longer path |
| A client's own delay cuts only to one call | Longer path; 256 clients | No failed call; 109%, 0 s |
| Report the slowest voter while the quorum is congested. Not kept | Puts of 2 KB, 14 runs | A follower's catch-up then throttled everybody, with failures up to 13 s later |
| [Send no entry twice](bugs/slow-follower-got-duplicates.md) | The same, then a quarter of the peak | Recovery within 3 s in 12 of 12 runs. Before, 4 of 26 needed 11 to 18 s |
| Resumed calls start at twice the recent calls in flight, plus 32 | 5,000 puts wait for a heal, on links for 450 a second | 10 to 143 of 1,400 new calls refused, against 91 to 402, and over 800 with the first window. The primaries gather on one node there, which is then overloaded |
| A floor of 1/4, with a pause by the call's whole latency. Not kept | All cases of the first table | No difference beyond that between runs |
| Stop the growth while a call is not known to have arrived. Removed | | Not measured apart. By reading: a stream of slow handlers would have held the limit at the calls in flight |

**Wrong guess: a short queue shows as retransmissions.** When the sender's own queue drops a packet, the kernel tells TCP at once. It enters `CWR` and counts no retransmission.
The first window saw neither a delay nor a backlog there, so retransmission timeouts stalled primaries, whose replacements left the load uneven for a minute.

**Wrong guess: the window was too slow for 256 clients.** The limits were at their floor. The links were full of the searches that slow calls had started, and of reconfigurations.

## Costs

- The excess of a lasting overload fails after 7/8 of its timeout instead of at once, and holds its caller's memory until then. At most 8,192 calls wait for one limit.
- The network's queue is longer, because nothing reacts before TCP does. In the model it reaches 290 to 330 ms behind a buffer of 200 ms; the first window stayed below 250.
- After an overload, the waiting calls keep the link full for up to one timeout. New calls pass them, but had a median of 0.4 to 0.6 s on the link of 10 Mbit/s.
- A primary on congested links is replaced only by the manager's weights, no longer by its own report after 6 s.
- Clients of 0.5.0 no longer get `quorum_delay_ms`, and act on the backlog alone. That was not measured.

## Lack of CPU time

Six nodes share one core, and get three times their peak for 30 s, and then half of it for a minute. **The goals of 80% and of a recovery within 5 s are missed.** These runs had cores of their own, on a shared machine.

| Build | Peak, calls/s | Goodput | Failed calls that started after the overload |
|---|--:|--:|---|
| e52fa8eb | 41,809 | 77% | 14,900 in 4 s, and 3,400 from 43 to 60 s |
| Reports | 40,625 | 83% | None |
| Reports, observed for 25 s | 47,549 | 79% | 2,600 in 2 s |
| Reports | 52,028 | 74% | The last after 58 s |
| Reports. Other jobs took the cores near the end | 39,274 | 99% | The last after 45 s |
| Reports, two runs on the quiet machine | 34,951; 36,735 | 74; 73% | The last after 0 and 3 s |

The goodput is 32,000 to 39,000 in the first five; it is the measured peak that varies. That peak is taken in 6 s, before any flush, on shipments of 4 events. The overload adds about 10 events to each, and includes a flush of all data.

The late failures are a second overload, and no remnant of the first in the client. In the last run, one node's counters stood still for 45 s after the overload: no flush, no merge, and 340 shed calls against 46,000 before. It shed again when its next flush
began. The six nodes flush at about the same time, since their logs grow equally, and each paces that work as if it had a core. The core was not idle in a profile of that time. At half the peak, the p99 is already 130 to 250 ms before any overload.
What stands in the way is the pacing of flushes on a shared core. The control, the same writes without an overload, was not run.
A lowest limit of 4 instead of 16 calls for a shedding node gave 82%, with more shed calls, and was not kept.

## Still open

- The 2 s of `was_congested` and a path that has just grown can still throttle a client to one call, as in the first table. The base delay now follows a path within 10 s, which was added after those runs.
- With a few calls on each of hundreds of connections, no window is full after a heal, so new calls cannot pass the old ones. On 500 machines that were 80% busy, 0.8% of the calls of the next 5 s failed, half of them in the first second.
  The cluster served 1.5 times its usual rate for 3 s. That run had the reports, but not the last two kept steps. A limit across a client's connections was not tried.
- Sparse clients resend too much to a node that sheds. On 500 machines, a saturated node with 2,200 calls a second shed 6,400 a second for 10 s, and a refusal costs as much there as a read. Each client had 4 calls a second for it,
  far below the lowest limit of 16 and the retry budget. By counting, a call that fails makes about 11 attempts. A pause after a shed call, as the window has, was not tried.
- The first second of an overload can bring a wrong verdict, as before. With four times the peak, and 15 clusters on six cores, 9 of 48 onsets had one, and 8 of 48 before this change. A target of 100 ms for the client's own delay had 8,
  and 200 ms more for a watcher on a congested link had 8. Neither was kept. The overloads of the first table had none.

## Replaced tests

| Test | Change |
|---|---|
| The model `TestOverloadOfLinkEndsWithItsCause` | **The queue may reach 450 ms instead of 250.** The model's primary reports nothing below 200 ms, so no window that follows reports can meet the old bound. The new one is where the primary sheds |
| The same, and `TestOverloadOfClientLinkEndsWithItsCause` | They required no failure 3 s after the overload. Now no call may fail that starts 3 s after it; earlier ones wait for longer |
| `TestPausesOfPrimaryFailNoCall` | Its model reported a backlog for a pause, which is the node's mistake. `TestPausesOfLinkLeaveNoLiveBacklog` checks the node, and the model now forbids any wait, with pauses of up to 900 ms |
| `TestDelaySpikeBetweenNodesEndsWithItsCause`, `TestLongerPathBetweenNodesEndsPauses`, `TestSlightlyLongerPathBetweenNodesEndsPauses` | Deleted with `QuorumDelay`, their only input |
| `TestBacklogOfPrimaryIsNeverTakenForPath`, `TestOnlyBeginningOfCongestionIsTransient`, `TestLimiterRejectsByRemainingTime` | Now `TestReportOfPrimaryPausesConnection`, `TestOnlyDeliveringLinkIsCongested` and `TestLimiterServesNewestOnlyBehindLongWait` |
| TypeScript's model of an overloaded link | **The queue may reach the timeout instead of 500 ms,** after 10 s instead of 3. It now also runs with a timeout of 500 ms |

[A second reading](second-reading-of-0.6.0.md#the-changes-after-2af0725e) has since tightened the limits on the queues and the recovery.
