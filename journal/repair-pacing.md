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
  20 to 33 before. The likely cause is that an eighth of the reconfigurations exceed the threshold even without a repair. Comparing with
  their durations at the lowest rate, not with the fastest, is untried.
- With 1,000 nodes and 5 million workflows on 20 cores, the lowest rate of 125 a second is more than the nodes can do, and the old
  collapse returns (docs/scale.md). A lower bound that keeps falling would need the better threshold first.

## Not kept

After a rack loss, read p99 stays at 10 to 40 ms for some seconds, because the hedge delay follows a mean that includes hedged rounds. Counting
such a round only from its hedge gave 39, 24, 18 and 9 ms in the next four seconds, against 44, 29, 24 and 20. That is within the noise
of one run each. The mean is probably raised by the failover itself, and decays by a sixteenth for each round.
