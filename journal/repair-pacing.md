# Pacing a rack's repair

## Problem

On 1,000 nodes, the removal of a rack made the manager declare 8 healthy nodes dead, and a further failure then missed its 2 s.
Every node may hold 4 learners, so 4,000 copies started in one step, and a second later as many reconfigurations. With small
partitions that repeats as fast as the cluster can go, so the repair takes all the spare CPU time and then some.

`scale local` reproduces it without separate machines: 600 nodes on 17 cores, 10,000 ops/s, two nodes stopped during the repair.
The first run was worse than the original. A wrong verdict made `node remove` refuse the 17th node, whose partition then seemed to have no
quorum. In a profile, compactions were 16% and the rest was messages: each learner needs a flush of its node before it counts.

Two mistakes in the rig came first. At 30,000 ops/s it was saturated before any fault. Generators on the nodes' cores got one share in 600,
so they now have their own.

## Options

| Option | Verdict |
|---|---|
| Fewer learners a node | Rejected on paper: large partitions need them, and they would still start together. |
| A window of reconfigurations | Rejected on paper: most of a copy's cost precedes its reconfiguration. |
| A fixed rate | Not built: the right rate differs tenfold between clusters. It remains as the lower bound. |
| A rate that follows the nodes' timer lag | Rejected on paper: it shows neither the network nor the disks. |
| A rate that follows the duration of planned reconfigurations | Chosen. That duration is also the pause that clients see. |

The probes changed too ([failure detection](failure-detection.md#extensions-in-proportion)).

## Each change alone

Two alternating rounds on that rig, at commit `e79794f` with the other changes reverted. Other jobs ran on other cores.

| | Neither | Probes only | Pacing only | Both |
|---|---|---|---|---|
| Wrong verdicts | 8, 7 | 0, 0 | 0, 0 | 0, 0 |
| Failed calls | 112, 35 | 4, 51 | 0, 0 | 0, 0 |
| Highest write p99 in 3 s, ms | 1,442, 1,712 | 831, 983 | 138, 153 | 120, 264 |
| First further failure: affected calls within 2 s | 0%, 0% | 88%, 0% | all | all |
| Full redundancy after the removal, s | 20, 21 | 16, 17 | 30, 31 | 32, 50 |

The last run of "Both" overlapped with builds. On a machine of its own, with 25 cores for the nodes and 15,000 ops/s, three alternating runs:

| | `ebc8e13` | `0269b88` |
|---|---|---|
| Wrong verdicts | 6, 2, 0 | 0, 0, 0 |
| Failed calls | 17, 3, 1 | 0, 0, 0 |
| Highest write p99 in 3 s of the repair, ms | 844, 465, 354 | 146, 48, 82 |
| Slowest affected call of the further failures, s | 3.5, 2.2, 0.94 | 0.47, 0.28, 0.53 |
| Full redundancy after the removal, s | 16, 13, 13 | 23, 20, 20 |

The price is a repair that takes half as long again, when partitions are tiny. A 20 GB partition takes minutes, and the lowest
rate fills every node's 4 learners in 32 s.

## What is still wrong

The bounds fit neither extreme, and both were found after the code was final.

- On 15 machines with a 2 ms round trip, the rate fell to about 60 a second and stayed there, although calls had a p99 of 35 ms against
  20 to 33 before. The likely cause is that an eighth of the reconfigurations exceed the threshold even without a repair. The [last section](#tables-and-tiny-partitions) has a partial fix.
- With 1,000 nodes and 5 million workflows on 20 cores, the lowest rate of 125 a second is more than the nodes can do, and the old
  collapse returns. A lower bound that keeps falling would need the better threshold first.

## Not kept

After a rack loss, read p99 stays at 10 to 40 ms for some seconds, because the hedge delay follows a mean that includes hedged rounds. Counting
such a round only from its hedge gave 39, 24, 18 and 9 ms in the next four seconds, against 44, 29, 24 and 20. That is within the noise
of one run each. The mean is probably raised by the failover itself, and decays by a sixteenth for each round.

## The rate of bytes

[Later measurements](repair-roofline.md) replace this section's controller and reverse its verdict on pacing packets.

With 8.7 GB a node, Pebble's repair failed 4.5% of the writes: a copy's backlog counted as congestion of the store. Chunks now have
a backlog of their own, which pauses only copies. The fixed 64 MiB/s was too much for 2 cores, and too little for a fast network.

| Signal | Verdict |
|---|---|
| CPU utilization | Rejected on paper: a node that batches is over 60% busy at half of its capacity, and the network and the disk are not in it. |
| Duration of the WAL's syncs | Rejected on paper: it shows only the disk. |
| The clients' latency at the node, against its p99 without copies | Chosen. Reads and writes count apart. A source passes its delay to the receiver. |

`scale repair` on machines of 2 cores whose network is a tunnel on those cores, with a round trip of 3 ms and BBR. `tracking` at 5,000 ops/s, 1,000 partitions,
`--memory 256MiB`. The rack's processes were stopped with SIGSTOP. Each column is one run, on machines of its own except that the last two continue the two before.
The new builds still had the [long holds of a shard](fetcher.md#a-rebuild-of-20-gb).

| | 2f99de7 | By latency | By latency, paced packets | Fixed 40 MB/s | Fixed, paced packets |
|---|---|---|---|---|---|
| Nodes; GB a node | 15; the same rows | 15; 2.2 | 15; 2.2 | 12; 2.7 | 12; 2.7 |
| Failed calls in the repair | 637 | 0 | 0 | 0 | 0 |
| Read p99, ms; times the usual | 137; 6.7 | 39; 2.4 | 37; 1.9 | 51; 3.8 | 44; 3.8 |
| Write p99, ms; times the usual | 3,621; 187 | 40; 2.8 | 38; 2.3 | 62; 4.5 | 52; 4.5 |
| Bytes written for a byte kept; with the load's | 8.29; 9.09 | 2.01; 2.31 | meaningless; 1.77 | 1.31; 1.39 | 0.94; 1.14 |
| Duration, s; MB/s a node | about 105 | 59; 9.1 | about 87; 6 | 36; 24 | 38; 24 |

- **The goals for the p99 and the speed are missed.** The pacer stayed near its floor, and even there the p99 was above twice the usual. A stopped rack
  without copies left the p99 unchanged, so the repair is the cause. The suspects are the holds, since fixed but not measured again, and the merges below.
  At 40 MB/s the two cores were 60 to 85% busy, a quarter of one with the tunnel: these machines run out of CPU long before their disks' 234 MB/s.
- **The copy writes each byte once:** flushes were 1.03 to 1.07 times the received bytes. The rest of the 2.01 is merges, 0.7 GB a node. The preload had no reads, so
  the primaries probably still owed the eager merge of their base runs, and a chunk's snapshot caused the commit that started it. The second repair of
  the same data had no such debt. In the third column those merges fell into the baseline, which the benchmark subtracts.
- **Pacing packets gained nothing.** The guess was that a chunk's burst queues in front of requests. `SO_MAX_PACING_RATE` at twice the rate left the ratios
  at a fixed rate unchanged, perhaps because BBR paces anyway. The commit "Send extents on a paced connection of their own" has it; CUBIC is untested.

The witness later raised the latency of exactly the partitions under repair, and [the controller took that for its own effect](bugs/witness-slowed-repairs.md).

## Tables and tiny partitions

The queue was one list, so a table of 5 large partitions waited behind 100,000 tiny ones. The table with the fewest learners now goes first. The manager
knows no sizes, so within one table a large partition took its turn, until it [asked for them](repair-roofline.md#large-and-busy-partitions-first).

Four learners a node bound tiny copies by their round trips. While every queued table's copies take under 0.5 s, a node takes 32. Then the rate of starts was the limit:
100,000 partitions on the 15 machines were repaired at 104 a second (17,379 in 167 s), on nodes that were a third busy. A period had as few as 8 samples, of which one above three times the very fastest
lowered the rate, and each pass over the queue took half of the leader's CPU time. With 16 samples, the lowest mean of a period as the reference, and passes that end with
the credit, all 60,000 copies took 412 s (146 a second), with no failed call and the usual p99. The rate of starts still is the limit. These changes were measured only together, and not on 1,000 nodes.
