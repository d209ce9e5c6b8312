# What a rolling upgrade waits for

## Problem

With [balancing](load-balancing.md), `node upgrade` took 274 s on 50 machines, against 102 s before. Fifty local processes under 4,000 ops/s took 171 s:

| Sum over 25 batches | Seconds |
|---|---|
| Drain, stop and start | 15 |
| Until the batch had its primaries back | 153 |
| Waiting for other nodes | 3 |

Of each 6.4 s, 5 were `--balance-delay`, which a planned restart does not need. The moves themselves take 0.8 s.

## Changes

A planned restart now starts no penalty, and balancing does not idle while a node awaits primaries. The next batch comes from other cells, so it need not wait at all. At 1,000 nodes, some node always lacks
its primaries, and on paper the earlier wait for all nodes would have taken its full 45 s for each batch. The changes were measured only together, once each:

| Cluster | Before | After | Most primaries, times the mean | Failed calls |
|---|---|---|---|---|
| 50 processes | 171 s | 21 s | 1.16 and 1.17 | 0 and 0 |
| 200 processes | | 51 s | 1.16 | 0 |
| 50 machines | 274 s | 72 s | | 66 and 0 |

With 120 processes on 5 starved cores it took 453 s in 45 batches, and one node had twice the mean. Some nodes had no primaries, and the median node had 23 peers. Only the peers of a node's cell count since then.

## Balancing did not work at 1,000 nodes

A fake cluster of 1,000 nodes and 100,000 partitions ran the real leader, while a changing 12% of the nodes reported a lack of CPU time. Forty nodes were drained and restarted.

| | Before | After |
|---|---|---|
| The batch no longer awaited primaries after | 17 s | 2.4 to 2.9 s |
| Fewest primaries of its healthy nodes then, of about 100 | 2, and under 85 after 3 more minutes | 97 |

| Cause | Change |
|---|---|
| Nodes with a reduced weight raise the mean, so nearly every healthy node searched for a primary in vain. About 150 such searches used up the scan limit | A node searches only if a peer can spare one |
| Moves that do not cross the mean waited until no node anywhere had a move or a copy | Only a node's peers count |
| Each failure paused all balancing for 5 s | For at most half of the time |
| The lowest rate was 500 moves a second, and a batch needs 5,000 | 2 a second for each node |

In that run, on a loaded machine, the weights took 8 ms of each tick of 100 ms, and balancing 5 ms.

## Seen, and fixed later

If a starved node needs longer than the stall timeout to create a replica of a new table, the manager replaces it by a copy on any node. With 120 processes on 5 cores, 660 to 980 of 30,000 replicas were copied, and the median
node had over 20 peers instead of 7. Release 0.4.0 copied 590. [A new partition now waits for all its voters](bugs/slow-voter-of-new-partition-is-replaced.md).
