# Primaries follow a weight that compares each node with its peers

## Problem

Equal primary counts let the worst node set the cluster's limit. With 8 nodes and 240 partitions, one node at a third of the CPU failed 3.6 to 5.5% of
all calls, four hot partitions on one node failed 1 to 3% of theirs, and 5% packet loss or 30 ms syncs on one node raised the p99 of all calls 7 to 20 times.
Moving primaries by hand did not last, because balancing refilled the node. A rolling upgrade doubled the primaries of some nodes, because each batch restarted `--balance-delay`.

## Design

`weight.Update` is the only rule. [The manager](../docs/internals/manager.md#primary-weights) has its thresholds. The earlier rule for slow disks is its severe case.

| Decision | Why |
|---|---|
| Compare with the other voters, by majority | They process the same writes, so a load on all nodes changes nothing. A mean would follow the outlier |
| A weight, not a list of moves | Balancing, failover and drains then agree, and nothing refills the node |
| Busy time is the elapsed time of cycles and of late wake-ups | It includes quotas, stolen time and other processes, without reading cgroups or `/proc`. It costs two atomic additions a cycle, and no clock read |
| The queue delay is the sum of the squared periods over twice the time | A node cannot see how long a request waited in its socket, but that is the mean wait of a random arrival |
| Retransmissions of the median link | The peers of a lossy node retransmit too, but on one link each |
| Costs come from the existing sample of 1 request in 16 | No new lock. The map allocates only for a partition that has had no recent sample |
| In a primary zone, a weight of 0.5 keeps the preference for half of the partitions | With the zone first, the weight had no effect. With the weight first, all primaries would leave |

Read rounds are unchanged. A primary already asks the voters that completed the last round, and all of them after 4 times the mean round, so a slow voter drops out at its first delay.
With packet loss or slow syncs, the p99 returns to the usual one without more.

## What each change gains

Real processes on 8 cores of a virtual machine with a load average of 250 to 500, so trust the counts more than the latencies. Figures are from 25 or 30 s after the fault.

| Change | Fault | Without it | With it, three runs |
|---|---|---|---|
| Weight by CPU time | One of 8 nodes falls from 0.3 to 0.1 cores | 7,130 failed calls in 15 s | 0, 0, 0. p99 180, 158 and 201 ms, against 70, 63 and 90 before the fault |
| Hot partitions | Four on one node | 17,643 failed calls in 10 s | 0, 0, 0; one stays. p99 0.8 to 0.9 times that after moves by hand |
| Weight by retransmissions | 5% loss | p99 43 and 46 ms against 6 (release 0.4.0) | 8.2, 9.5 and 5.4 ms, against 7.5, 6.9 and 6.0 |
| Syncs from 15 ms | 30 ms added to each | p99 105 ms against 4 to 7 (release 0.4.0) | 12.2, 9.2 and 7.6 ms, against 8.2, 26.1 and 7.7 |
| Waiting for primaries | Upgrade of 120 nodes, mean 83 | At most 185 primaries; 76 s | At most 117 and 127 in two runs, and 96 to 104 in most batches; 330 s; no failed call |

The first row misses the goal of twice the p99. So does the same run without a slow node: 250 and 289 ms, against 97 and 103 in its first 10 s. A profile of a healthy node
had 6% in `fallocate` of WAL segments on tmpfs. Under a quota that would stall the node for 4% of the time; this was not confirmed further.

The last row misses the goal of 1.3 times the mean, which is 108, in 3 and 6 of the 20 batches. The machine's load caused wrong verdicts and late targets during both runs, and a listing during an
earlier run showed a node without primaries beside the batch. That is the likely cause of the peaks, but no run on a quiet machine has confirmed it. [The upgrade](upgrade-pace.md) has changed since.

No primary moved in one minute each at 3,000 and 15,000 calls a second and under an overload of the generator, with 8 nodes at the same priority as the machine's other load.
Updating the weights of 1,000 busy nodes with 100,000 partitions takes 1.6 ms a tick (`BenchmarkScale`), and does not grow with the partitions. Nodes below a quarter busy are not compared.

A silent rack had primaries after 0.8 to 1.3 s in eight runs, and after 0.9 s in one run without these changes. Most of them also declared healthy nodes dead, so the machine was too loaded to compare.
A failover's only new work is one multiplication in the comparison of candidates.

## What failed

| Attempt | Result |
|---|---|
| Signals of one second | An overloaded node looked healthy whenever its clients backed off. After 30 s it still had 8 primaries, and 730 and 15 calls failed. Signals now decay over 3 s, and a queue of 20 ms goes to the weight 0 at once |
| Lowering the weight in the step that moves hot partitions | The node went down to a quarter although the moves had sufficed. Each step now needs new evidence |
| "Hot" relative to the partition's own node | With two primaries a node, a move by cost and a move by count undid each other every 15 s. The simulator's convergence check found it in 2 of 200 seeds. "Hot" now refers to the cluster's mean, which no move changes |
| Blaming the requests only if the node serves more cost in a busy second than its peers | Once the peers held hot partitions too, noise decided. The weight reached 0, and two hot partitions moved from node to node. It now needs a higher cost, and allows 1.5 times the time |
| Repeating a failed rise whenever the node is no busier than its peers | In a cluster near saturation, nodes at 74 to 88% took a primary, saturated and lost it. The trials of three nodes interleaved, so primaries still moved after 5 minutes in 2 of 40,000 seeds. After a relapse, a rise now needs less than 70%. A busier node keeps its reduced weight even if its fault has ended |
| The minimum of the last 3 syncs alone | A disk with syncs of 0 to 200 ms escaped for over 30 s with one seed in six. The longer of two heartbeats counts now |
| Waiting only for the batch's own primaries | At most 113 and 131 primaries. Other nodes lacked their primaries too, after a wrong verdict or a penalty |
| 30 s of penalty for a target that misses the 100 ms wait of a move | With the wait for all nodes, nearly every batch waited for one: 500 s, and still 127 and 122 primaries. It now counts like a restart |

## Stolen time that moves

At first, any fall within 20 minutes of a rise was a relapse. Stolen time hits each machine again and again, so the weights only went down. A model on the real
leader showed it: 96 nodes that are 50% busy, of which a changing 12% lose 60% of their time. The table has the last 6 of 30 minutes, from one deterministic run each.

| Mean time between changes of a node's state | Relapse within | Reduced weights | Most primaries, times the mean | Node-seconds in saturation | Moves in 30 minutes |
|---|---|---|---|---|---|
| 90 s | 20 minutes | 56 | 1.96 | 2.6% | 10,896 |
| 90 s | 30 s | 17 | 1.33 | 0.8% | 9,850 |
| 90 s | **30 s if the node has become slower** | 29 | 2.25 | 2.0% | 9,891 |
| 20 s | 20 minutes | 95 | 1.54 | 8.5% | 14,654 |
| 20 s | 30 s | 41 | 1.54 | 5.2% | 26,436 |
| 20 s | **30 s if the node has become slower** | 89 | 1.54 | 6.0% | 23,353 |

The plain 30 s were best here, but under a constant load the simulator found two seeds in about 200 whose nodes passed the surplus around for ever, each about 50 s after its own rise.
Requiring spare time at the rise fixed only one of them. The chosen rule compares the busy share for the same cost with that at the rise. It fixes both, and keeps a third to three quarters of the gain in saturation.

A node under a CPU quota still backs off, because it saturates during the rise. Disks and links keep the 20 minutes: their signals do not depend on the weight, so each fall is a new fault.
[Alternating sync stalls](bugs/alternating-stalls-mark-all-disks-slow.md) had a similar effect.

## Limits

[Late acknowledgements](late-acknowledgements.md) have since added a signal that peers measure, and a new leader keeps the weights.

- A weight rises by trial. Where one more primary is too much, the trial repeats after 2, 8 and then every 32 minutes, unless the node is 70% busy.
- One saturated shard, or loss in the inbound direction alone, counts only if it delays the node's acknowledgements by over 8 ms on average.
- The cost of a workflow's timers and messages belongs to no partition.
- A slow node with a hot partition keeps it, if no other voter would be clearly cheaper.
