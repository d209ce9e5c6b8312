# Limits in proportion to the harm

## Problem

In the design of table-fairness.md, one request of a second table switched all limits on. That cost `kv` a fifth of its peak, and large values over 80%.
Real clusters always have several tables.

A table at its peak beside a small one sends the same requests as the abuser `small-writes`. Only the size of the other table differs, so the limits
must depend on that.

## Options

| Option | Result |
|---|---|
| Limits in proportion to the others' rate | Rejected by the earlier figures: `large-reads` harmed nobody, and would still lose three quarters. It remains for calls and secondaries, which have no latency to measure. |
| **Limits in proportion to the others' summed delay** | Chosen. By Little's law that is the number of their delayed requests, so it grows with both their rate and the harm. It replaces both contention detectors. |
| The same, slowing small operations down to a quarter of the cores | Rejected by reasoning. A healthy node at 80% has latencies above the threshold, and its main table would get errors. |

## Steps

These are single runs of 3 or 4 s on VMs whose speed varies by a factor of 2. Figures are the victim's p99 of reads, in ms.

| Step | Effect |
|---|---|
| Pressure alone, full at 0.5 delayed requests a core | Failed. `large-writes` 518, `cold-scans` 207, and large values beside a small table ran at 83 to 121 ops/s against 71 to 85 before. Unlimited, 64 writes of 1 MiB queue in the sockets and the WAL, so the limit probably alternated between off and full. |
| A window for large requests; spacing when they leave the queue; full at 2 | 43 and 138, and 369 ops/s. The earlier objection to a window was a partition without a quorum. A timeout of 100 ms answers it. |
| Short cycles grant no more than the elapsed time; the gateway's calls cost 150 µs | `timer-loop` 74 to 17, `http-reads` 87 to 14. A loop that was cut off had spun, and each empty cycle granted a whole quantum, so the quantum had limited little. |
| A burst of 1 ms, not 8 | `timer-loop` 7, but the writes beside `http-reads` 28 against 20. Kept for scheduled work under pressure only. |
| A third of the elapsed time | `timer-loop` 5 at half its rate; the others no better. Not kept. |

The gateway's cost was first a debt of the table. In a large cluster most of its calls run on other nodes, so that debt would have starved the local requests.
A request now pays for at most one call.

**A guess that was not confirmed.** The first use of a huge page takes 7.7 ms on these VMs, and a later one 0.09 ms. `large-writes` twice in a row gave 79 and 15 ms,
which fits a growing heap. But a run on memory that had been touched before, without huge pages, was no better.

## What a second table costs

Three one-core nodes, a new cluster for each run, and alternating builds. The second table has 200 `kv` operations a second. "Before" is the code before these changes
and others of the same hour. The first three pairs of "after" lack the final form of the memory changes in overload.md.

| Workload | Build | Alone | Beside the second table | Ratio of geometric means |
|---|---|---|---|---|
| `kv`, 1,024 callers, 5 s; thousand ops/s | Before | 186, 327, 214, 412, 166, 286 | 149, 249, 177, 291, 176, 206 | 0.81 |
| | After | 362, 307, 229, 217, 248, 417 | 388, 341, 290, 203, 187, 335 | 0.97 |
| `large-value`, 4 s; ops/s | Before | 696, 335, 310, 430, 540, 303 | 79, 76, 64, 66, 82, 68 | 0.17 |
| | After | 222, 410, 281, 584, 349, 433 | 214, 168, 161, 468, 266, 152 | 0.60 |

The gain on `kv` is within the noise: the last three pairs alone give 0.83. The small table pays for the gain on large values. Its p99 of reads beside them is
32 to 176 ms, and was 17 to 24. A busy second table still limits large operations to an eighth of the cores if they delay it.

One table with `tracking-large` at 24,000 ops/s and 150 MiB took 100.9 and 110.8 µs an operation at 1284af4, and 102.9 and 107.4 at 20179c7. The second pair was
beyond the machine's capacity, with 18,355 and 303 errors.

## The isolation benchmark

Three one-core nodes with 512 MiB, 4 s for each abuser, one run for each column. A cell has the p99 of reads and of steps in ms, and the highest ratio of any p99 to
that without an abuser. VM B lost up to 0.6 cores to its hypervisor, and VM A up to 0.2 in the run before. B's run after lacks 20179c7.

| Abuser | VM A, before | A, after | VM B, before | B, after |
|---|---|---|---|---|
| None | 3.9 / 6.5 | 6.1 / 9.3 | 10 / 16 | 9.4 / 12 |
| `hot-key` | 18 / 25 (4.7) | 16 / 25 (2.9) | 23 / 35 (2.3) | 19 / 27 (2.2) |
| `hot-key-same-table` | 14 / 22 (3.8) | 13 / 22 (2.8) | 40 / 51 (3.9) | 40 / 52 (4.2) |
| `small-reads` | 4 / 8 (1.4) | 20 / 31 (3.4) | 14 / 21 (1.4) | 14 / 24 (1.9) |
| `small-writes` | 25 / 35 (6.4) | 19 / 31 (3.4) | 133 / 176 (13.0) | 91 / 116 (9.7) |
| `retry-storm` | 26 / 36 (6.8) | 41 / 49 (6.7) | 55 / 68 (5.4) | 30 / 48 (3.9) |
| `large-reads` | 3 / 6 (0.9) | 5 / 9 (1.0) | 27 / 41 (2.7) | 8 / 15 (1.2) |
| `large-writes` | 48 / 54 (12.3) | 23 / 36 (4.2) | 236 / 243 (23.0) | 50 / 74 (6.0) |
| `large-scans` | 6 / 9 (1.5) | 10 / 16 (1.7) | 23 / 36 (2.3) | 11 / 16 (1.3) |
| `cold-scans` | 118 / 164 (30.3) | 16 / 24 (2.7) | ∞ / 1229 (832 errors) | 317 / 283 (33.7) |
| `cold-reads` | 35 / 56 (8.9) | 21 / 31 (3.5) | 122 / 181 (11.9) | 41 / 63 (5.1) |
| `many-mutations` | 13 / 18 (3.3) | 11 / 16 (1.8) | 20 / 34 (2.1) | 11 / 18 (1.4) |
| `many-conditions` | 20 / 34 (5.2) | 18 / 29 (3.1) | 55 / 88 (5.5) | 16 / 28 (2.2) |
| `unread-responses` | 51 / 70 (13.1) | 20 / 29 (3.3) | 32 / 45 (3.1) | 33 / 46 (3.7) |
| `idle-connections` | 4 / 8 (1.2) | 4 / 8 (0.8) | 14 / 25 (1.6) | 6 / 10 (0.8) |
| `new-clients` | 21 / 32 (5.4) | 18 / 28 (3.0) | 24 / 39 (2.4) | 37 / 68 (5.5) |
| `table-churn` | 9 / 16 (2.5) | 13 / 20 (2.4) | 19 / 34 (2.1) | 20 / 29 (2.3) |
| `http-reads` | 82 / 121 (21.0) | 35 / 58 (6.7) | 125 / 162 (12.2) | 22 / 35 (2.8) |
| `workflow-calls` | 42 / 67 (10.6) | 22 / 34 (4.0) | 38 / 53 (3.7) | 35 / 54 (4.4) |
| `slow-calls` | 33 / 50 (8.4) | 31 / 55 (7.1) | 184 / 232 (18.0) | 119 / 146 (12.6) |
| `nested-calls` | 17 / 27 (4.5) | 28 / 51 (5.6) | 10 / 16 (1.0) | 19 / 33 (2.8) |
| `swapped-sends` | 10 / 22 (3.3) | 9 / 17 (1.9) | 11 / 19 (1.2) | 13 / 21 (1.7) |
| `large-messages` | 73 / 98 (18.8) | 26 / 43 (4.9) | 201 / 236 (19.6) | 428 / 440 (45.5) |
| `one-receiver` | 46 / 77 (11.8) | 22 / 35 (3.8) | 75 / 82 (7.3) | 24 / 36 (2.9) |
| `message-loop` | 96 / 133 (24.7) | 28 / 41 (5.1) | 249 / 344 (24.3) | 72 / 112 (9.0) |
| `timer-loop` | 79 / 100 (20.2) | 30 / 46 (5.0) | 65 / 69 (6.3) | 79 / 103 (8.4) |
| `hanging-sink` | 77 / 102 (19.7) | 89 / 112 (14.6) | 61 / 79 (6.0) | 72 / 92 (7.7) |
| `paging-handlers` | 43 / 54 (11.0) | 40 / 53 (6.5) | 39 / 57 (3.9) | 64 / 79 (6.9) |
| `handler-reads` | 63 / 79 (16.1) | 56 / 72 (9.2) | 67 / 89 (6.6) | 100 / 128 (10.6) |
| `exiting-worker` | 21 / 32 (5.5) | 14 / 26 (2.8) | 25 / 38 (2.4) | 23 / 40 (3.3) |

After the change the victim had no error, and no node a verdict. **The goal of twice the usual p99 is still missed** beside 24 and 23 of the 29.

## What remains

- `many-conditions`: the estimate does not include the bytes that a condition loads.
- `new-clients`: accepts and handshakes take 40% of the profile, outside the loop and before a table is known. A limit on accepts would also delay a peer's reconnect.
- `hanging-sink` is a flood of writes of 4 KB, each just below the size of a large operation.
- `cold-scans` was 12 to 39 ms in five runs with the window and the bound on short cycles, and 317 in a sixth. That was not traced.
- `nested-calls` has nearly three times its earlier rate, and delays the victim more.
