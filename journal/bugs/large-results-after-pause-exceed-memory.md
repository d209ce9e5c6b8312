# Large values exceed a small `--memory` (open)

**Found by** an independent test of backlogs. A Go, a TypeScript and a Python worker ran 600 steps with states of 900 KB, and two of three nodes were paused for 5 s.
With `--memory 128MiB`, the resident size reached 135 to 148 MiB (308 MiB in 0.5.0), against 120 MiB without the pause. With 320 MiB it reached 233 MiB.

Neither the pause nor a worker is necessary. Three nodes shared three busy cores with their load:

| Load | `--memory` | Highest resident size of each run, MiB |
|---|---|---|
| Those steps on three Python workers, with the pause | 128, 192 and 256 MiB | 133 to 141, 178 and 192 |
| The same without the pause | 128 MiB | 142 |
| 64 reads and writes of 1 MiB at once | 160, 192 and 256 MiB | 161 to 171 (168 to 181 over HTTP), 189 and 240 |
| 512 at once | 160 and 256 MiB | 175 and 263 |

**Cause.** The buffers for large values have minimum sizes that do not shrink with the budget. At 160 MiB, a profile had a live heap of 78 MiB, whose part of the budget is 52: 22 MiB of frames, 17 of WAL batches,
10 in flushes, and most of the rest in entries and their copies. At 128 MiB it had 57 of 48. The store keeps its whole part meanwhile.

**Wrong guess.** The input buffers of gRPC streams. HTTP/2 had about 7 MiB in that profile.

**Tried.** Once a second, the store's caches lent memory to a large heap. In two runs each, the peaks were 170 and 172 MiB for the writes, 157 and 158 over HTTP, and 141 and 146 for the steps. That was not kept.
A smaller part for the store at all times was not built. At 128 MiB it would leave nothing, and the indexes of nodes that run today would no longer fit.

**Test.** `TestSmallBudgetCoversHeapOfLargeValues` compares the budget with those two heaps, and is expected to fail.
