# The latency of a planned restart

## Problem

Three restarts under bursts added far more than the goal of 10 ms to the p99 (table-fairness.md).

## Where the time went

The victim's latencies in intervals of 20 ms were compared with the manager's debug log.

1. **All partitions moved at once.** In one handover of 24, the first new primaries were ready 9 ms after their proposal, and the last after 60 ms. Calls took up to 143 ms.
   Each of 64 clients searches for each paused partition, which probably took the cores of the two remaining nodes. A single move takes 3 to 14 ms.
2. **The worker came back late.** It connected 144 ms after the restarted node was active, when the next node's handover had begun.
3. Calls also stall for 40 to 100 ms around the time at which the restarted node becomes active, and sometimes 440 ms into a handover. Neither was explained.
   The suspects are the catch-up from the WAL, and the generators, which share their cores with the managers.

## Options

| Option | Result |
|---|---|
| A limit on a node's concurrent handovers | Not built. It needs a count, and a wake-up when one ends. |
| **A start time for each partition, by its index on the node** | Chosen: no state. 20 ms for each replica, and at most 1 s, which a stop now takes longer. |
| **Redial an assigned node every 80 ms, not 250** | Chosen. It was not measured apart. |

## Results

`isolation -s restart` with its default of 10 s, on three one-core nodes and a new cluster for each run. The builds alternate. The figures are ms added to the p99.

| | Reads | Writes | Steps | Longest call |
|---|---|---|---|---|
| Before | 51, 25, 34 | 72, 31, 61 | 79, 50, 57 | 162 to 274 |
| After | 20, 14, 21 | 30, 21, 32 | 40, 26, 43 | 104 to 134 |

**That halves the delay, and still misses the goal.** Two runs of 4 s at the end of the whole benchmark added 8 to 12 ms. One of them had a call of 1.07 s, which was not traced.

Repeating the scenario on one cluster is misleading. A node that restarts twice in five minutes counts as unreliable, so one node collects all primaries.
