# Peers measure which node is slow

## Problem

On [500 machines](where-the-time-goes-at-scale.md), 31,381 primaries moved in 5 minutes, and slow nodes still kept theirs. On 50 machines the tail followed the nodes whose requests took 2 to 4 times
as long as those of the median node. One had 20 to 43% of its time stolen for the whole phase, and gained primaries. A node's own signals miss the time that a packet waits before it reaches the
process, and the pauses in which the process was idle.

**The moves were no oscillation.** The log had 80 falls of a weight, and each moves 200 primaries away and back: 32,000. The hosts change, so the weights do. A model of hosts whose state lasts
3 minutes gave the old rules 0.26 moves a partition in 5 minutes, against the real 0.31. With constant hosts they settled.

## What a move and a false verdict cost

Four processes under 2,000 ops/s. One was stopped for half of the time, for 20 to 220 ms each, while primaries were moved by hand. The pause lasts from the SEAL until the new primary is ready.

| The slow node is | Moves | Pause: median; 90%; longest |
|---|--:|---|
| No voter | 108 | 1; 2; 7 ms |
| The source | 147 | 1; 2; 8 ms |
| The new primary | 147 | 1; 109; 220 ms |
| The third voter, or a target that missed its 100 ms | 197 | 2; 4; 202 ms. 16 took 100 to 110 |

A move starts on a status from the source, so just after a pause of it, and needs only the two other voters. No call failed. Five stops of 0.6 s gave five verdicts, no failed call, and a slowest call of 385 ms.
So emptying a slow node is cheap, and only a move to one is not. At 50 ms each, the 31,381 moves were 0.005% of the partitions' time.

## Design

Each node measures how long its followers take to acknowledge an APPEND. The leader takes the median over a node's peers, and compares it with theirs ([rules](../docs/internals/manager.md#primary-weights)).

| Decision | Why |
|---|---|
| Acknowledgements, not requests or `/proc/stat` | They continue at the weight 0, so a rise needs no trial. They include the link, the disk and every shard |
| The link's recent minimum is subtracted | A distant zone is no fault |
| The lower median of the observers | A paused observer finds all its followers late |
| The excess is integrated | A severe fault needs 2.2 s and a mild one 40, without a second set of thresholds |
| Only peers with primaries set the tolerated delay, and it grows with the weight that they have lost | Emptying a node loads the others. Nothing else bounded that |
| A late node with costlier requests follows the rules for hot partitions | One hot key would otherwise move from node to node |
| A node within the tolerated delay is no `cpu` outlier below 70% | Machines with slower processors got the weights 0.5 and 0.25 at the usual delay, for nothing |
| The weights are committed with the high-water marks | A new leader's failovers gave slow nodes 163 primaries in one local run, against 6. A `NodeRecord` would send a routing update to every client |

The measurement is a binary search and one atomic addition for each acknowledged APPEND. A load without writes has no such signal, so the rules for a node's own signals remain.

## What failed

**The share of acknowledgements that are 40 ms late** worked against emulated pauses. But a real-time sleeper on a machine with 45% stolen time was late by over 20 ms only twice in 30 s. Such a machine is slow, and not paused.
That version was not run on real machines.

**A verdict after 4.5 s at twice the tolerated delay, without a bound,** ran on 50 machines. It emptied slow nodes within 10 to 20 s, and no call failed. But 19 of 50 nodes had a reduced weight under the steady load, and 25 in a repair.
One node had 3 times the mean primaries, and 2,013 primaries moved in 150 s, against 339 on calmer hosts before. The traces showed why:

- Stolen time comes in episodes of 20 to 40 s, and a weight stayed low for 60 to 100. One second above the threshold restarted the wait for a rise.
- The delay followed the stolen time, about 5.5 ms plus 0.3 for each percent. It hardly followed the primaries: a node with 122 had 5 to 6 ms.

Those 50 traces of 208 s were then replayed through the real leader, on 96 nodes for 10 minutes. The replay scales a node's delay with its primaries, which is an estimate. It gave the failed version 0.69 moves, against the real 1.0.

| Rules | Primaries' time above 20 ms; above 40 | Nodes at the weight 0 | Most primaries, times the mean | Moves of a partition in 5 minutes |
|---|---|--:|--:|--:|
| No weights | 10.1; 2.8% | 0 | 1.0 | 0 |
| Own signals only | 8.4; 2.2% | 1% | 1.6 | 0.35 |
| The failed version, with a more tolerant rise | 3.5; 0.7% | 27% | 1.9 | 0.69 |
| And no `cpu` verdict on a prompt node | 4.1; 0.9% | 26% | 1.9 | 0.93 |
| And the bound | 5.7; 1.0% | 15% | 1.7 | 0.82 |
| That, with 3 times the median in place of 2 | 7.0; 1.4% | 8% | 1.7 | 0.65 |
| That, with 2.5 times, and rises after 15 s | 6.2; 1.2% | 9% | 1.6 | 1.05 |
| **The bound, 20 s, and a rise only near the median** | 7.0; 1.4% | 8% | 1.55 | 0.42 |
| That, with rises after 120 s | 6.6; 1.4% | 13% | 1.65 | 0.26 |

A longer integration is better than a higher threshold, because it selects the hosts that stay slow. A quicker return only adds moves. The last row leaves a recovered node idle for 2 minutes, and was not chosen.

## Results

On 500 machines at `92bf0eb0`, whose hosts stole 19%, 9,230 primaries of 40,176 moved in 180 s of steady load. That is 0.38 a partition in 5 minutes, so fewer moves than before in all, but not for each partition.
During the upgrade, 7 to 12% of the nodes had the weight 0, and none had more than twice the mean primaries. [The large run](where-the-time-goes-at-scale.md) has the calls.

Some nodes there kept their primaries at 5 to 8 times the median delay for 30 s, probably because emptied peers had raised the tolerated delay. The upgrade's traces were replayed in the same way, on 248 nodes:

| Rules | Primaries' time above 60 ms; above 120 | Nodes at the weight 0 | Moves of a partition in 5 minutes |
|---|---|--:|--:|
| No weights | 6.0; 1.4% | 0 | 0 |
| Own signals only | 3.0; 0.47% | 6% | 0.74 |
| **The present rules** | 2.2; 0.41% | 10% | 0.54 |
| The real run | 2.0; 0.26% | 7 to 12% | |
| Half of the bound | 1.9; 0.36% | 11% | 0.54 |
| The square of the excess, up to 60 s | 2.0; 0.33% | 11% | 0.47 |
| That, without the bound | 1.6; 0.31% | 16% | 0.53 |

No variant gained more than a quarter, so the rules that ran on the real machines stayed.

Long pauses gain little, because the node's own signals already found them. Two of 16 processes were stopped for 30 and 45% of the time under 6,400 ops/s, in three runs alternating with `e52fa8eb` on a shared machine. No call failed.

| | `e52fa8eb` | Now |
|---|---|---|
| p99 of the first 45 s; from 15 s on | 8.6 to 9.1 ms; 2 | 6.0 to 6.4 ms; 2 |
| Moves | 160 | 160 |
| Primaries of the two nodes, 8 s after the loss of a rack and the leader | 30, 63, 69 | 0, 0, 0 |

## What stands in the way

- **A rack's failover with the leader took 1.42 s** on the 500 machines, against the goal of 1 s. The verdict came after 0.41 s, and 95% had a primary at about 1.0. Only a tenth had one at 0.8 s, and status requests of that period waited up to 0.5 s,
  which suggests that the leader's machine was behind with its packets; that was not confirmed. The last ones need three exchanges with a slow voter, and 1% of the calls took over 200 ms even before the fault.
  A second such failover [repeated itself beside a starved voter](bugs/slow-voter-repeats-failovers.md). Probes by the followers could save the new leader 100 ms, and were not built.
- **A node that starves within seconds fails calls before its verdict,** which takes 5 to 10 s at the delays of those machines.
- **Primaries do not stop moving while the hosts change.** They stop under constant faults (`TestPrimariesLeavePausedHostsAndStay`). Otherwise the tail and the moves trade against each other, as in the table.
- **An episode of 20 s cannot be avoided** by a verdict that needs several seconds. Even the failed version left a quarter of the time above 40 ms.
- **A generator on a slow machine** delays its own calls, and a partition with two slow voters waits for one of them.
- **A node that is silent for 350 ms is still declared dead.** Until its next message it equals a dead one, so any later verdict is a slower failover. Its kernel's TCP acknowledgements would tell a starved process from a
  dead machine, but not from a paused machine or a hung process. The verdict costs calls less than waiting would.
- **An inbound loss of 5% gave no verdict** in one local run, whose p99 rose from 3.6 to 8.7 ms. The delay probably stayed below its minimum. A saturated shard was not tried, and shedding is still no signal of its own.
- **A lack of inodes or quota moves no replica.** The node's capacity is unknown then, so it would be emptied, stop being full, and be filled again.

## The upgrade's batches

A batch can take one node of a cell. Taking the cells with the most pending nodes first gives a model of 496 nodes 21 batches, the minimum, against 22. The model does not reproduce the real tail of seven small batches.
The next upgrade of 500 machines still ended with batches of 10, 4 and 1 nodes, and its last tenth took 41 s of 181, against 61 of 220.
