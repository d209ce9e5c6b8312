# Preloaded items were read as absent (not reproduced as a loss)

**Found by** the load generators of [one run on 1,000 machines](../real-machine-scale.md), with 3,322 such answers. Its data is gone.

The suspicion was an unfinished preload. Commit 2d6563a ran on one machine with 12 nodes, 96 partitions, and four generators for 300,000 keys:

| Preload | Keys in a table scan | Wrong answers in 2 s of load |
|---|---|---|
| Completed under 18, 12 and 7 kills, pauses and cut links (three runs) | 300,000 each time | 0 |
| No fault, but one generator was killed | 237,792 | 2,599, with the original message |

So an unfinished preload gives this symptom, and no acknowledged key was missing. That cannot prove what happened in the original run.
`scale load` already refuses to start unless every preload has succeeded, so nothing was changed.

A [later run on 500 machines](../tail-at-full-size.md) read back the status and every event of all 9.92 million preloaded shipments, after the loss of a rack and its repair. None was absent. `TestVerifyPreloadDetectsEachLostItem` shows that this check can fail.
