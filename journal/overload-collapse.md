# A saturated network must not collapse the cluster

## Problem

The first run under load on 1,000 machines failed (see [scale on real machines](real-machine-scale.md)). It left three
questions: were its 3,322 wrong answers real, does the cluster recover by itself, and what made the overload so much worse?

## The wrong answers

That run's data is gone, so its wrong answers cannot be classified afterwards. Two changes keep that from recurring.

- `scale preload` stores a marker in the table after its share, and `scale load` fails unless it reads every generator's
  marker. The guard proved itself at once: a script without a barrier after the preload lost five runs to it, each of
  which would have reported absent keys. A generator now polls for the markers until its warmup.
- "Absent after version N" and "absent, although the preload writes it" were one message. They are now two checks, every
  wrong answer is logged and counted by check, and `--verify-writes` reads back every shipment with an acknowledged write.

The collapse was then reproduced with a complete preload: 200 nodes on 20 machines of 2 cores, 20,000 partitions, three
managers of 1 core. The load is 5,000 ops/s, then 80,000 for 18 to 28 s, which is three times the peak, then 5,000 again.
*Broken links* adds, for that time, 10% loss on the managers, 40% on one machine, and a split between 2 machines and 6 others.

All 13 runs below had no wrong answer and no violation, and all recovered without help. Four of them read back their
372,000 written shipments. The earlier wrong answers thus fit the unfinished preload and nothing else that was found, but
that remains an inference.

## Runs

Each row is one run. Goodput is the range over the last 8 s of the overload. Recovery is the time from its end until every
partition has a primary, and includes about 5 s of calls that are still queued. Lines separate three sets of machines.

| Code | Links | Goodput, ops/s | Reconfigurations during the overload | Most without a primary | Recovery |
|---|---|---|---|---|---|
| original | whole | 2,200 to 3,000 | 7,900 | 3,250 | 15.3 s |
| original | whole | 3,800 to 8,200 | 7,200 | 2,184 | 11.7 s |
| | | | | | |
| manager limits | whole | 15,300 to 15,900 | 1,700 | 631 | 0.1 s |
| manager limits, and a bound on the client's searches | whole | 13,700 to 15,200 | 1,400 | 301 | 4.1 s |
| manager limits | broken | 1,800 | 5,300 | 2,814 | 14.0 s |
| manager limits, and a bound on the client's searches | broken | 1,600 to 2,100 | 4,600 | 2,815 | 13.2 s |
| manager limits and read backoff | broken | 9,900 to 11,300 | 2,400 | 986 | 7.3 s |
| original | broken | 9,100 to 11,000 | 6,000 | 1,926 | 10.1 s |
| | | | | | |
| manager limits | broken | 12,100 to 12,500 | 1,800 | 1,268 | 8.7 s |
| all changes | broken | 17,900 to 20,600 | 2,200 | 591 | 7.8 s |
| original | broken | 14,400 to 15,600 | 5,300 | 925 | 8.3 s |
| manager limits | broken | 16,000 to 18,900 | 1,400 | 697 | 7.9 s |
| all changes | broken | 20,400 to 20,500 | 1,700 | 423 | 8.2 s |

The overload has two states. In four runs goodput fell to a tenth of the peak, and the congestion outlasted the overload by more
than 10 s. The original code escaped that state in two runs of four, so one run proves little, and the last set therefore
alternates the builds on fresh data. With the read backoff it did not occur in three runs. "Original" in that set also lacks
unrelated changes to the node's hot path.

## What amplified the overload

The bottleneck was packets: a node process used 4% of a core while its machine was saturated. A node sheds load by the age
of its request queue, so it hardly noticed.

1. **The manager replaced stalled primaries.** Under congestion every primary stalls, and the window of reconfigurations
   was always full, so 9% of the partitions had no primary. While a tenth of the nodes (at least 8) have a stalled primary,
   only 32 replacements now run at a time. No rule decides whether they help: those that do end in milliseconds and free
   their slot. A first version lifted the limit as soon as the count fell, and then replaced 1,400 primaries while the
   backlog drained. It now holds for 5 s.
2. **Every stalled primary sent its own message twice a second.** At 100,000 partitions that is 200,000 packets/s for a
   machine that receives about 20,000, and heartbeats and status requests share the path. A node without a leader then sent
   seven heartbeats a second to every member. This is the likely cause of the 15 s without a status. It is calculated, not
   reproduced: in these runs no gap exceeded 0.85 s. Stall reports now form batches, about three a second for each node, and
   the search for a leader slows with the cluster's size.
3. **Wrong verdicts.** A node's own timers are punctual when the delay is in the network, so its reported lag extends nothing.
   The leader now adds 1 s to its probes while nodes of several racks answer late. Up to 13 nodes were down at once before,
   and up to 12 with broken links afterwards, so this gains little by itself. With the read backoff it was 2 or 3.
4. **Read rounds were resent to all voters every 50 ms, without end.** Once the round trip exceeds that, every partition with
   a waiting read sends 50 messages a second, which keeps the round trip long. The interval now doubles up to 500 ms.

The first three are "manager limits" in the table, and were not measured apart.

## Wrong guess

The client's searches for a new primary looked guilty, because every slow call starts one. A bound of 16 polling searches
for each client, with the interval of the others growing with their number, changed nothing in two overloads and four rack
losses, and was not kept. Per-socket segment counters then showed three packets between nodes for each one from a client,
which led to the read rounds.

## Still open

Calls that succeed during the overload take 4 to 5 s, because nothing sheds load for a delay in the network.

## At full size

With all changes, 1,000 nodes on 100 machines with 5 million workflows were offered 800,000 ops/s for 16 s, three times their
peak. Goodput stayed between 125,000 and 256,000. The longest time without a status was 0.41 s. At the onset 9 nodes were
declared dead and 2,394 partitions had no primary; later it was at most 1 and 266. All partitions had a primary 10.8 s after
the end. There was no wrong answer among 5.8 million calls and 1.26 million shipments read back, and no violation.
