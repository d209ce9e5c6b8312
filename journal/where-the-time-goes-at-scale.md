# Where the time goes at the target's load

## Questions

1. On 50 machines: do the upgrade and the split fail no call that they should not? The [last rehearsal](rehearsal-with-balancing.md#second-question) did not repeat them, and their errors came from machines that a host starves.
2. On 1,000 machines: does a node's cost stay flat, and is the target of 1.4 million ops/s reached? Each client then has 1,000 connections, the manager has 100,000 partitions,
   and the slowest of 1,000 machines decides whether a call fails. Neither 32 cores nor 200 machines can show that.

The provider granted at most 500 machines. The second question was therefore asked of 500, with the target's whole load, partitions and workflows, so each has twice the cores and twice the share.

## The two runs

Each is one run of `scale machine` with the servers and the client of `e293cfdc`. Processors differ by up to a factor of 2, and the network is a tunnel on the machines' own cores.

| | Small | Large |
|---|---|---|
| Nodes; racks | 50 of 2 cores; 10 | 496 of 4 cores; 25 |
| Partitions; workflows; data a node | 5,000; 250,000; 0.5 GB | 100,192; 5.0 million; 1.1 to 1.3 GB |
| `steady` | 71,200 ops/s for 60 s | 1,416,000 ops/s for 300 s |
| Failed calls | 0 | **548,533 of 425 million, or 0.13%** |
| Wrong answers; violations | 0; 0 in 35,506 recorded operations | 0; 0 in 1,550,515. 27 million written shipments were read back |
| CPU time that the host stole: mean; worst machine | 5%; 41% | 17%; 68%. 56 machines lost over 30% |
| Node CPU time a call; packets; the tunnel's CPU time | 173 µs; 3.94; 522 µs | 135 µs; 3.90; 389 µs |
| Manager leader | 0.04 cores | 0.22 to 0.39 cores |
| Cost | 18 core-hours | 956, a quarter of it for the start |

A node's cost a call does not grow with the cluster. It fell, because a node with twice the load batches more.

## Where the time goes

The large run, on **500 machines in place of 1,000**. CPU shares are the means of the first 90% of the machines, from `/proc/stat` and the processes' own times.
*Sending* is the node's time in the kernel plus the tunnel, and *disk* is idle time with a disk request in flight. The rest is the generator's 8 to 9%.

| Phase | Measured | Limit, and how it was counted | Half; 90%; last | Computing; sending; disk; stolen; idle | Why the last were last |
|---|---|---|---|---|---|
| A call at 1.4 million ops/s | Read 18.4 ms, write 20.5; slowest 1% over 627 | 13.6 ms: two exchanges of the echo program at that rate, whose p50 is 6.8. A write adds a sync of 1.3 | Machines by delay: 32; 67; 472 ms | 6; 33; 3; 14; 36% | Slower machines: the last tenth lost 42% to their hosts, and served 42% fewer requests |
| Preload of 1 GB a node | 117 s | 7 s: the WAL and the flush write 2 GB at 300 MB/s | 41; 58; 117 s | 18; 29; 8; 15; 22% | Slower machines: 47% stolen, and 65% on the last. A generator's share does not move |
| A rack's loss: 4,090 primaries | 90% after 0.83 s; **the last was not observed** | 0.4 s: the verdict at 0.35, three exchanges and two commits | 0.55; 0.83 s; unknown | 6; 31; 3; 15; 38% | Probably waiting for others: with the rack down, a quorum needs both other voters, and 40 machines lost over 50% |
| Upgrade | 220 s | 21 s: 21 batches at the 1 s that one takes on an idle machine | 95; 159; 220 s | Lost | Waiting for others: a batch waits for its slowest node, and the last seven batches had 1 to 9 nodes, since those shared partitions |

A typical call waits for cores and for the network, not for Keelson's computing. In 40% of the time a runnable thread had no core, although over a third of the CPU time was idle: the load comes in bursts, and the
host withholds cores in bursts. Of a call's mean in the node, 15.6 ms, its own CPU time is 0.14.

The median call is within twice the limit. **The tail is not Keelson's own, but it is Keelson's to avoid:**

| CPU time stolen | Machines | Requests/s to the node | A request in the node, mean ms | Its generator's p50 / p99, ms |
|---|--:|--:|--:|---|
| Under 5% | 39 | 3,003 | 9 | 15 / 348 |
| 5 to 15% | 245 | 3,029 | 13 | 17 / 365 |
| 15 to 30% | 156 | 2,912 | 22 | 20 / 417 |
| 30 to 50% | 42 | 2,288 | 44 | 34 / 674 |
| Over 50% | 14 | 494 | 98 | 86 / 1,241 |

The echo program, which cannot move work, failed 96,425 of 14 million calls at the same rate, or 0.7%, with a p99 of 2.9 s. At half of the rate it failed 91, with 313 ms. That is 10 s of each, just after its connections were opened.
Keelson's ramp failed 0.12%, 0.04% and 0.09% at 0.7, 1.05 and 1.4 million ops/s, so halving the load would not have helped.

## What the large run found

- Shedding is no evidence for a weight: one node shed a tenth of its requests for 20 s at weight 1, and another lost its weight only a minute after it had shed 7,900. Most verdicts named the disk instead of the CPU.
- A node of weight 0 kept up to 68 of its 202 primaries, and went on shedding. Some others rose to 290 primaries and began to shed.
- 31,381 primaries moved in 5 minutes. At a tenth of the samples, 62 or more partitions were between two primaries. 19 verdicts declared a running node dead.
- The manager leader's disk stalled once, and it transferred the leadership. The longest gap between two status answers was 0.72 s.
- After the rack's loss, 127 to 474 partitions lacked a primary at every sample until its return, 8 s later. The samples do not tell failovers from planned moves. 94.3% of the 59,954 affected calls succeeded within 2 s, and 1,727 failed.
- An upgrade fills its batches in the order of the racks. Taking first the cells with the most pending nodes should remove its tail of 44 s; that was not tried.

[Paused hosts](paused-hosts.md) has what was changed since. The large run could not be repeated.

## Mistakes, and what was not measured

- **The leader was not lost.** A machine without a generator waited for the next barrier for `--phase-timeout`, which was shorter than `steady`, so it missed its fault. The wait is now longer, and the phase fails unless the leader has changed.
- **The reports of the upgrade and the split are lost,** with the ledger's check. The machines' time ran out, and the last command that was to fetch them timed out before it printed anything. The manager's log shows that all 496 nodes restarted,
  and that the 196 nodes of the minority were back within 1.7 s of the first. Fetch each phase's report as it ends.
- The repair and the overload were not reached. The estimate of 17 minutes for all phases came from hosts that stole a third as much: reading back and checking took 2 minutes instead of 11 s.
- Machines of 4 cores were meant to give the same room as twice as many of 2. Their hosts stole three times as much, possibly because the cluster's own machines filled them.

## The small run

No call failed outside the split. The last tenth of the machines had lost 15 to 28% to their hosts in the preload and in `steady`, against 4 to 7%.

| Phase | Result |
|---|---|
| `echo` at 1,410 and 2,800 calls/s a node: p50 / p99 | 2.6 / 116 ms; 4.8 / 487 ms. One machine lost 67% |
| `ramp` at 500, 1,000 and 1,410: p50 / write p99 | 5.7 / 35; 9.3 / 30; 11.7 / 35 ms. Balancing had emptied that machine |
| `steady`: read and write p50; p99 | 10.2 and 12.2 ms; 37 and 40 |
| A rack with the leader: primaries after; affected calls | 0.52 s; all 7,443 within 0.82 s |
| `split`: primaries after the heal; ledger | 0.91 s; exact. **13,380 calls that started in the next 5 s failed** |
| `upgrade` | 72 s, against 274 before a batch stopped waiting for the balancer's delay |
| `repair`: full redundancy after; p99, times the usual | 22 s for 81 MB a node; 1.6 |

## Third question

The verdict on a node that lacks CPU time is now more sensitive, and calls that resume after an outage no longer make new ones fail. Both were built against simulated stalls. Do 50 real machines still fail no call, and does the heal now fail none?

One run at `16a769e8`, with the small run's flags, for 25 core-hours. Its hosts were as full as those of the large run: they stole 15% on average, over 30% from 7 machines, and 68% from the worst.
**No call failed outside the split,** no answer was wrong, and the ledger was exact. The large run's rate of failures would have meant 5,500 in `steady`. That does not isolate the change, because these machines had half of the load and a tenth of the connections.

| Phase | Measured | Limit | Half; 90%; last | Computing; sending; disk; stolen; idle | Why the last were last |
|---|---|---|---|---|---|
| A call | Read 14.1 ms, write 16.5; slowest 1% over 119 and 133 | 8.0 ms: two exchanges of the echo program | Machines by delay: 23; 44; 56 ms | 7; 40; 3; 11; 30% | Slower machines: 56% stolen. They served a third of the others' requests |
| Preload of 0.5 GB a node | 60 s | 3.3 s | 26; 34; 60 s | 23; 44; 4; 9; 14% | Slower machines: 41% stolen |
| A rack with the leader | 0.64 s | 0.4 s | Affected calls: 0.10; 0.47; 0.84 s | 8; 39; 3; 15; 28% | Not traced |
| Upgrade | 91 s | 25 s: 25 batches | 40; 75; 91 s | | Each batch waits for the previous one |
| Repair of 84 MB a node, from the removal on | 41 s, with a further loss after 21 | 2.2 s at the tunnel's 39 MB/s | 33; 35; 41 s | 8; 41; 3; 12; 27% | Slower machines: 37% stolen. Copies are paced by their deadline and yield to calls |

After the heal, primaries were back in 1.9 s, and **3,288 calls of the next 10 s failed,** against 13,380 on the calmer hosts. The machines' time ended before the report of `overload`.

What stands in the way here is the machines. Sending takes six times as much CPU time as Keelson's computing, and the echo program's p99 exceeds Keelson's. Only fewer packets than 3.7 a call would lower the median,
and [the changes that tried](packets.md) gained little.
