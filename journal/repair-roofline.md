# A repair within twice the usual p99

## Problem

One run of `repair` had a p99 of 2.4 to 2.8 times the usual, 2.0 bytes written for a byte, and 9 MB/s ([repair pacing](repair-pacing.md#the-rate-of-bytes)).
A rebuild of 20 GB ran at 38 MB/s. Nobody had measured what the machines allow.

All figures are from virtual machines whose network is a tunnel on their own cores, with BBR. Their processors differ by up to a factor of 2.

## The roofline

A program that only writes to sockets, and `dd` with direct I/O, on 15 machines of 2 cores at once:

| | MB/s a machine: median (range) |
|---|---|
| Disk, write; read | 2,000 (1,400 to 2,400); 2,400 (1,900 to 3,800) |
| To one peer | 90 (38 to 194) |
| To four peers | 199 (99 to 260) |

One pair of machines gave 52 to 58 MB/s with one connection or with three, and a second peer doubled that. So the limit belongs to the pair.

Then the same program ran beside `tracking` at 7,500 ops/s, whose p99 is 12 ms alone. Each cell is the typical p99 of a second, from one run of 8 s.

| MB/s in and out of each machine | 25 | 50 | 100 |
|---|---|---|---|
| In writes of 256 KiB | 17 ms | 55 ms | 110 ms |
| In bursts of 4 MiB | 38 ms | 46 ms | |

**On these machines the two goals exclude each other.** 70% of the network is 140 MB/s, while a program that does no work doubles the p99 between 25 and 50,
and below 25 if it sends bursts. The p99 got the priority.

## Each change alone

One repair at a fixed rate, which moved 14 MB/s a node. The build switched three changes on and off every 3 s, so that all eight combinations met the same
machines and merges. Each cell is the median (and the worst) of the p99 of 10 seconds, in ms.

| | Chunks of 8 MiB of rows | Chunks of 1 MiB |
|---|---|---|
| Neither | 125 (342) | 35 (57) |
| One chunk is encoded or verified at a time | 46 (63) | 34 (40) |
| `SO_MAX_PACING_RATE` | 35 (120) | 34 (39) |
| Both | **27** (57) | 33 (38) |

The earlier verdict that pacing packets gains nothing was wrong: long holds of a shard had probably hidden the gain. Small chunks help as much as either change, but each
becomes an extent for good, so they were rejected. A node's links now share 1.5 times its copy rate, and each takes the lower share of its two ends.

These changes were measured only together:

- Received extents reuse their memory. A node collected its garbage once for 50 to 60 MB received, and now does for 120 to 230.
- A copy asks the source whose delay ends first. Before, it waited for its one secondary, and a fixed rate of 25 MB/s moved 14.
- A source whose connection has failed is asked last. Before, each shard spent 3 s on each dead node. That still happens after SIGSTOP, which closes nothing.

The surplus of written bytes was merges that the preload had left to the primaries. [Merging for reads](merge-policy.md) removed most of them: up to 1,390 MB a node
during a repair before, and up to 180 after. Received chunks also no longer raise the rate at which merges may write.

## The controller

The rate used to fall by 20 to 36% after a period with 3 requests above 1.5 times the usual p99. It swung between 8 and 25 MB/s. It now changes by 3% for each percent
by which the requests above twice that p99 differ from 1%. The runs below do not show that this is faster. It was kept because its target is the goal itself.

## `repair` with 8.4 GB a node

15 nodes, 1,000 partitions, 9.6 million shipments preloaded with 8 events a write, `--memory 600MiB`, 7,500 ops/s from 256 clients. There was no cgroup; the files bypass the page cache.
Every run began from the same files, before tables were placed in small cells. No call failed, no answer was wrong, and every written shipment was read back.

| Controller; fault | Read / write p99, ms | Times the usual | Bytes a byte; with the load's | Duration | MB/s a node |
|---|---|---|---|---|---|
| Earlier; SIGSTOP | 16 / 17 | 1.3 / 1.3 | 1.10; 1.31 | 182 s | 11.6 |
| Present; network partition | 18 / 19 | 1.5 / 1.7 | 1.11; 1.27 | 143 s | 14.8 |
| Present; SIGSTOP | 18 / 19 | 1.5 / 1.6 | 1.10; 1.36 | 223 s | 9.5 |

**The speed is missed:** 5 to 7% of the idle network, and at most 60% of what the trivial program moves at such a p99. In the last run half of the nodes stayed near
the floor of 8 MiB/s while others were allowed 60 to 110 MB/s. The former were not the busiest. A node's latency includes its peers', so a fast node with a low
usual p99 probably throttles itself for a slow peer. That was not traced.

## Beside 2f99de7, with 1.3 GB a node

The disks had no room for both releases at the full size. Three alternating runs on the same machines, with small cells: `--memory 256MiB`, 5,000 ops/s from 64 clients, SIGSTOP.
Without a cgroup, 2f99de7 had all its data in the page cache.

| | `78c87be` | `2f99de7` |
|---|---|---|
| Failed calls | 0, 0, 0 | 0, 191, 0 |
| Calls later than 2 s | 0, 0, 0 | 164, 347, 22 |
| Read p99, times the usual | 1.6, 1.9, 1.4 | 8.6, 9.0, 11.1 |
| Write p99, times the usual | 1.8, **2.1**, 1.4 | 25, 131, 17 |
| Bytes written for a byte kept, with the load's | 1.22, 1.20, 1.17 | 8.4, 8.4, 8.0 |
| MB/s a node | 7.8, 9.7, 10.2 | 5.5, 5.9, 5.9 |

The report's figure without the load's bytes was 0.9 here, which is impossible: the load wrote more in the 20 s before the fault than during the repair.

## A rebuild of 20 GB

| Option | Verdict |
|---|---|
| Several ranges at once | Rejected on paper: the progress record has one cursor. |
| A source answers one request with several chunks | Rejected on paper: the source would keep state, and needs flow control. |
| A source announces a chunk's end before the transfer, and the learner requests the next | Chosen (`replica/readahead.go`). A failure discards the later requests. |
| Alternate between sources | Not built. It would double the rate between these machines, but after a loss one of the two sources is the primary. |

The guess was that one chunk in flight explained the 38 MB/s. Most of it was the pair's limit. Alone, in alternating samples of 6 s on one pair, read-ahead
raised 51, 43 and 44 MB/s to 77, 46 and 52.

Each release had four machines of 4 cores of its own, so the runs were simultaneous and did not alternate. One partition of random 64 KiB values took 3,000 writes/s.
A secondary was drained. After 8 GB its source was killed, and restarted 20 s later. Every copy continued from another source, and no write failed.

| | Keelson, with the earlier controller | `2f99de7` |
|---|---|---|
| Duration, s | 218, 410, 247 | 322, 456, 331 |
| Usual write p99, ms | 15, 7, 8 | 18, 7, 8 |
| Highest write p99 of any 15 s, ms | 16, 23, 17 | 65, 21, 25 |
| Bytes that the learner wrote for a byte, with the load's | 1.10, 1.13, 1.10 | 5.0, 4.2, 4.9 |

The copy moved 50 to 75 MB/s where the trivial program had moved 55, and 130 to 155 where it had moved 159. The second run moved 49 MB/s, on pairs that had shown 51 and 84 some minutes
earlier. In all 8 samples of the third run's first source, its socket held over 1.6 MB that the network had not taken. `2f99de7` is limited to 64 MiB/s by default.

## Shipping the base run as it is

Not built. A secondary's small runs are up to half of its base run and touch nearly every block, so they would travel too, and the receiver would inherit their merge.
Encoding and verifying take about 4 ms for each MB in a profile, and the tunnel about 10. So at most a third more speed could be gained here. On a real
network the encoding limits a source to about 250 MB/s for each two cores, and the question is open again.

## 100,000 tiny partitions

The 15 machines, with `--memory 600MiB` and 2,000 ops/s. A rack leaves 60,000 copies. The runs alternated.

| | Keelson | `2f99de7` |
|---|---|---|
| Duration, s | 51, 50, 53 | stopped after 44, 44 and 33 |
| Copies a second | 1,170, 1,210, 1,140 | 36, 37, 39 |
| Failed calls | 0, 0, 0 | not recorded |
| Higher p99, ms; times the usual | 35, 32, 29; **3.8, 3.0, 2.3** | not recorded |

An [earlier run](repair-pacing.md#tables-and-tiny-partitions) took 412 s. The rate of starts has not changed since, and the cause of the difference is unknown: a node needs 400 MiB for
20,000 replicas, and that run may have had 256. Starting copies in larger groups, every 90 ms instead of 20, gained nothing on one machine (24 s against 21, one run each).
The p99 is missed because the rate of starts follows the duration of reconfigurations, which may triple, and not the clients' latency.

## Large and busy partitions first

The manager knows no sizes, and heartbeats with the size of every partition would cost an idle cluster. It now inspects the primary of each partition that has to wait, 256 in a
pass. The weight is the size plus 16 KiB for each entry in the log. Ten lists, a factor of 4 apart, replace a sort of 60,000 entries. The heaviest go first, which also shortens
the end of a repair. Only a test with fake nodes shows the order.

## Two fault cases at full size

- **A bulk load of 127 GB** into the 15 machines, twice, with 4,096 writes in flight: 10 minutes each, with no failover and no warning of the manager. The nodes shed requests, and the loader slowed down.
- **A store of 65,536 files**, on the simulated disk (`-scale.files 131072`): it starts on a full disk with one manifest lost, and no read opens a file, given the 65,536 open files that the shipped
  systemd unit allows. With a descriptor limit of 20,000 that held for 4,950 files, and a store of 32,768 reopened files. 4 TiB of runs are about 6,000 files.
