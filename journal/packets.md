# Packets on small machines

## Problem

On 15 machines of 2 cores, 1,000 ops/s a machine held a p99 of 20 ms with half of the CPU time idle, and 4,000 had 91 ms
([scale on real machines](real-machine-scale.md)). The goal is 4,000 at 20 ms. **It is still missed, and a program that does no work
misses it too.**

All figures are from one set of virtual machines: 15 nodes in 5 racks, and 6 load machines of 4 cores with 258 clients. The network is a
user-space tunnel on the machines' own cores. Their host stole between 0 and 36% of a machine's time, and that changed from minute to minute.
A p99 is the higher of reads and writes on the worst load machine. Packets are those sent on the cluster's interface by all 21 machines.

## The roofline: an echo program

One thread on `epoll` sent the messages of `tracking`, with their sizes, and did nothing else: a read goes to one peer and back, and a write to
two. Each row is one run of 5 s. The range is over the load machines.

| ops/s a machine | Pattern | Packets an operation | Idle | p99, ms |
|--:|---|--:|--:|---|
| 100 | Request and response only | 3.3 | 91% | 8 to 10 |
| 1,000 | 12 peers | 5.9 | 52% | 32 to 38 |
| 4,000 | Request and response only | 2.8 | 49% | 16 to 24 |
| 4,000 | 12 peers | 4.5 | 30% | 45 to 51 |
| 4,000 | The same with Reno in place of BBR | 4.6 | 30% | 41 to 50 |
| 4,000 | 12 peers, cycles of 2 ms; BBR, Reno | 4.0 | 40% | 55 to 60, 41 to 61 |
| 4,000 | 4 peers of which 2 confirm, third replica 20 ms late, cycles of 2 ms | 3.0 | 53% | 22 to 34 |
| 4,000 | 12 peers, cycles of 2 ms, 6 clients | 2.9 | 47% | 26 to 35 |
| 4,000 | All of those savings, 6 clients | 2.0 | 60% | 19 to 30 |

So every saving that the design lists, with free storage, ends just above the goal. One machine lost 20 to 36% of its time during these
runs. By server, the p99 of the seventh row was 16 to 24 ms on the other fourteen.

## Where the tail comes from

A temporary build recorded durations inside the nodes, at 4,000 ops/s and with 12 peers. Each cell is p50 / p99 in ms.

| Machine | Cycle of the loop | Confirmation | Disk read | Commit |
|---|---|---|---|---|
| A fast one | 0.4 / 10 | 7 / 42 | 3 / 20 | 10 / 43 |
| Two slow ones | 5 / 36, 6 / 42 | 16 / 55, 13 / 80 | 10 / 53, 12 / 68 | 17 / 56, 16 / 82 |

- **The machines are not idle at that rate.** The mean is 17% idle and 12% stolen, and the slowest has 10% left. With 4 peers, on a fast machine, the node used
  0.36 cores and the tunnel's processes 0.71. That is about 55 µs for each packet sent or received.
- A cycle reads and executes for at most 2 ms each, so one of 40 ms has lost its core, to the host or to the tunnel with its niceness of -10, or is writing its packets. Every phase waits for a
  cycle, which is why disk reads look slow. The fast machine's confirmations wait for its slow peers.
- It is not the hedges (under 2% of the rounds), the congestion control (see above), or the loop's priority: niceness -15 gave 96 ms against 94.
  The collector runs once or twice in 5 s, and was not tested apart.
- **Clients cause most packets.** A connection carries 16 requests a second, so each has a packet, as has its response, and 0.7 bare ACKs
  follow when Linux's delay of 40 ms expires. With 12 clients the p99 fell from 94 to 41 ms. A delay in the client could batch nothing at that rate,
  and requests that are ready together already share a write.

## Each change by itself

| Change | Packets from nodes, thousands a second | Other effects | Decision |
|---|---|---|---|
| Cells of 5 nodes, so 4 peers instead of 12 (4,000 ops/s, cycles of 3 ms, deferred appends on) | 104 to 83; between nodes 44 to 23 | Idle 27 to 32% | Kept |
| Constant cycles of 3 ms instead of the pacer's 2 ms with its trials (4,000) | 92 to 84 | Idle 24 to 32%; p99 62 to 143 ms in five runs, and 1,212 just after the preload, against 94 to 365 in five | Approximated, below |
| Constant cycles of 2 ms instead of the pacer's 1.7 (2,000) | 62 to 56 | p99 31 to 27 ms; p50 8.0 to 9.5 | The same |
| Cycles of 5 ms instead of 3 (4,000) | 83 to 81 | p50 14 to 18 ms | No |
| Ask the followers whose nodes were heard last (4,000, 4 peers) | 83.5 to 83.6 | p99 62 to 85 ms, which is noise | Removed |
| The append and the acknowledgement that the quorum does not need wait up to 10 ms for another packet | 83.5 to 83.3 | p99 62 to 63 ms | Removed |
| Those two together at 2,000, cycles of 1 ms | 65 to 59 | p99 30 to 31 ms | Removed |

Each is one run of 12 s unless noted.

**The protocol changes** are commit `4cc18ea`, which `b171476` removes. With 4 peers, each gets a packet in every cycle whatever it holds. A
Poisson model of cycles with 2.8 operations gives these packets between nodes for an operation:

| Peers | As it is | Heard last | And deferred appends | Peers with pending output first, and deferred appends |
|--:|--:|--:|--:|--:|
| 4 | 1.13 | 1.03 | 0.85 | 0.82 |
| 7 | 1.52 | 1.42 | 1.18 | 1.13 |
| 12 | 1.85 | 1.74 | 1.49 | 1.42 |
| 45 | 2.30 | 2.24 | 2.03 | 1.98 |

Beside the clients' 3 packets that is at most 9%. In return a write waits for one given follower instead of the faster of two, and the follower
that was heard last may be the most distant one. One confirmation for all partitions of a peer would save bytes but no packet, so it was not built.

**Cells** now have one node in each of 5 to 8 racks, where they had up to 48 nodes ([placement](placement.md)). The price: a failed node's
primaries raise the load of its cell by 14 to 25%, and its repair has 4 to 7 sources. The targets of a repair are still any nodes, so each repair adds
peers, up to the old limit. With 10 nodes, two cells failed the test that limits a survivor's primaries, so a cluster of up to 12 nodes stays one cell.
Overlapping cells on a ring would let balancing spread a failure further, but do not give exactly even counts; they were not built.

**The pacer** had three faults on these machines.

- A pause of the process empties one window of 25 ms, which looked like a closed loop and ended the pacing. An unpaced node ran up to 7,900 cycles a second.
  Established pacing now ends only at the second such result, and a loss within the noise no longer makes trials frequent. In the unit test's model
  with pauses, the paced share went from 70 to 98% (mean of 100 seeds).
- A window ended with a cycle, but its requests were counted at that cycle's poll. It now ends at the poll. By itself that changed nothing measurable.
- The interval ignored where the CPU time goes. It is now up to twice as long, in proportion to the share outside the process.

The first fix estimated the rate's variance and widened both margins by it. One node then never started to pace. Widening only the margin for stopping
kept a noisy closed loop paced for 40% of the time.

## Result

Three alternating rounds of 20 s, each after a restart with an empty page cache. `af7b7e0` and `ed505c6` had 4.6 million shipments, 4.1 GB a node and ten
times their cgroup of 400 MiB, preloaded with 8 and 4 events a write. `2f99de7` had only 1.9 million in the same memory, which favours it. `af7b7e0` was
measured before its last rebase, and also has the engine's changes of the same hour. No call failed, and no answer was wrong.

| ops/s a machine | Build | p50, ms | p99, ms | Packets an operation | Server CPU, µs | Idle |
|--:|---|---|---|--:|--:|--:|
| 600 | `2f99de7` | 7.0, 6.7, 5.1 | 25, 21, 16 | 6.3 | 790 to 910 | 44% |
| 1,200 | `af7b7e0`, one run | 7.6 | 19.6 | 4.3 | 270 | 52% |
| 1,500 | `af7b7e0` | 8.7, 10.2, 8.7 | 26, 29, 23 | 4.0 | 244 | 45% |
| 1,500 | `ed505c6` | 8.4, 9.2, 8.4 | 30, 30, 24 | 4.8 | 267 | 39% |
| 1,500 | `2f99de7` | 18, 18, 15 | 91, 110, 83 | 5.5 | 462 | 14% |
| 4,000 | `af7b7e0` | 16, 19, 19 | 162, 108, 86 | 3.1 | 138 | 26% |
| 4,000 | `ed505c6` | 25, 25, 25 | 133, 201, 138 | 3.5 | 138 | 19% |

Packets, idle time and the median at 4,000 are better in every round. The p99 is better in five pairs of six, but it follows the slowest machine,
and the rate that holds 20 ms has hardly moved.

A rack then stopped by SIGSTOP at 4,000 ops/s, three times, and every written shipment was read back.

| Rack | Affected calls | Succeeded within 2 s | Failed calls in all |
|--:|--:|--:|--:|
| 1 | 12,133 | 99.98% | 0 |
| 2 | 13,666 | **94.1%** | **7,514** |
| 3 | 12,559 | 99.94% | 0 |

In the second, the first error of every load machine was the overload of one slow machine, which then had 5,000 ops/s. With 12 peers that machine had
refused calls at 4,000 without any fault. Moving primaries away from a slow machine is the untried remedy.

## A mistake

One preload and four minutes of runs were lost because the binary was rebuilt across a change of the unreleased run format.
