# A host that pauses its node

## Problem

On 496 machines at 1.4 million ops/s, 0.13% of the calls failed. The hosts stole 16% of the time on average, and up to 70%. Most printed errors were the client's own: "the network to the node is congested".

The nodes that shed requests were 23 to 58% busy, with a queue delay of 3 to 36 ms, against 12% and 0.1 ms on the median node. A `cpu` verdict needed 50%. Stolen time counts as busy only if it
hits a cycle or a timer, so these nodes kept their primaries until their syncs were slow too. Of 80 falls of a weight, 72 had the reason `disk`. Three nodes with the weight 0 also kept 23 to 68 primaries.

Their links pause with them, which leaves a backlog. That confirms a queue, and the clients' [windows](saturated-links.md#the-window) fall below one call: about 2 a second, where each offered 6.

## Reproduction

Two of 8 nodes had each half of their threads stopped with `ptrace` for 22 to 220 ms at a time, and their links with the first half. They ran for 10 to 70 ms in between. 128 clients offered 6,000 ops/s for 50 s,
with a timeout of 5 s. The signals and the error text matched those of the real machines. The machine's load average was 190 to 290.

| Build | Failed calls | Primaries of the two nodes | p99 in the last 25 s |
|---|---|---|---|
| Before, three runs | 1,021; 6,226; 4,234 | 100 and 100, in the run that listed them | 490 ms to infinite |
| A verdict at a queue delay of 4 ms and 10 times that of the peers, one run | 3 | 0 and 44 | 200 to 310 ms |
| And a move although a second voter is slow, three runs | 7; 492; 0 | 0 and 0 | 110 to 220 ms |

All remaining failures were in the first 20 s, around the verdict (`TestPausesOfPrimaryFailNoCall`). Neither change has run at that size.
On 50 machines with similar hosts, no call then failed under the steady load.

| Decision | Why |
|---|---|
| The verdict still needs a busy share of 25% | On paper, one pause of 1 s keeps the decaying queue delay above 4 ms for 10 s |
| Such a node loses no replicas | Fewer replicas do not shorten the pauses |
| Without a fast quorum, the target must be the primary of under half of its partitions | The last healthy node of a cell would otherwise get them all |

## Not changed

- **Wrong guess: shedding fails the calls.** A node sheds a short queue that is old only because a thread was paused. But each generator had 3 shed calls a second, and a budget for 280. No call of the reproduction failed that way.
- The window cannot tell a paused link from a saturated one. The node could withhold its backlog while its own loop pauses, but a starved node on a saturated link would then collapse.
- The slowest tenth of the machines had 40% of the failed calls in their own generators, which no balancing helps.
