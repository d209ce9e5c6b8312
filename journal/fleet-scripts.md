# Fleet scenarios on one machine

Independent scripts start real processes with shaped links or CPU quotas, and load them with `keelson bench`. They are not in this repository.
Each run had 8 cores of a 32-core AMD EPYC virtual machine, beside up to three other scenarios. The data was on tmpfs. [The repair's runs](slices-in-copies.md#on-a-disk) used the disk.

## Against release 0.5.0

Commits `8ccf68f4` and `e52fa8eb` alternated. Each cell lists every run in order. Two scenarios had time for only two runs of the release.

**Overload.** Six nodes get half of their peak load, three times the peak for 30 s, and half again. A run passes with 80% of the peak as goodput, and a recovery within 5 s.
The recovery ends with the last of 60 seconds in which over 0.1% of the calls fail. No node was declared dead.

| Bottleneck | Commit | Peak, ops/s | Goodput, % of the peak | The same within 1 s | Recovery, s | Passed |
|---|---|---|---|---|---|---|
| Links of 40 Mbit/s with queues of 5 ms | `8ccf68f4` | 21,769, 21,991, 21,943 | 81, 86, 87 | 71, 79, 79 | 1, 0, 0 | 3 of 3 |
| | `e52fa8eb` | 22,097, 22,161 | 82, 80 | 35, 34 | 8, 8 | 0 of 2 |
| One core for all nodes | `8ccf68f4` | 35,514, 54,662, 44,055 | 84, **74**, 97 | 71, 61, 77 | 1, **57**, **48** | **1 of 3** |
| | `e52fa8eb` | 55,516, 46,871 | 59, 89 | 22, 38 | 59, 58 | 0 of 2 |

The late failures on one core were not traced. That scenario's peak varies by half between runs, and it sets the load.

**A slow node.** Eight nodes have 0.3 cores each and 40% of their peak load. Then one has 0.1 cores. From 30 s later, no call may fail, and the p99 may be twice the earlier one.
In all six runs no call failed, and the slow node had no primary.

| Commit | Load, ops/s | p99 before, ms | p99 after, ms | Passed |
|---|---|---|---|---|
| `8ccf68f4` | 20,589, 33,191, 32,961 | 38, 27, 29 | 39, 31, 30 | 3 of 3 |
| `e52fa8eb` | 25,436, 24,643, 28,805 | 64, 63, 69 | 249, 129, 156 | 0 of 3 |

## The other scenarios

These ran on `49133e4f`, on a contended host, or on `2c325af4`, on a quiet one. The scenarios above were not repeated after the last change of the window.

| Scenario | Passed | Failures |
|---|---|---|
| Overload of links of 10 Mbit/s | 3 of 3 | |
| Four hot partitions on one node | **1 of 3** | 316 failed calls on the contended host. On the quiet one, a p99 of 61 ms against 27 after moves by hand |
| A node with packet loss | 2 of 2 | |
| 120 nodes: a rack's loss, a restart and a cold start | **2 of 3** | Primaries 2.35 s after the rack's loss, on the contended host |
| A zone's loss; distant zones; unequal disks; peers after repairs; a backup's reads | 3 of 3 each | |

**A rebuild of 20 GB from disks, with its source lost for good, has no result.** On the contended host it filled the disk's 79 GB after 671 s, where three replicas need 60, and was stopped after 840 s. No log was kept, so a fault of the product is not excluded.
