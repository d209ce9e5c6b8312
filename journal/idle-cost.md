# The CPU time of an idle node

## Problem

The goal is under 1% of a core. With 100 node processes of 300 replicas each, the median was 1.1 to 1.5%, although a node
only sends 21 small messages a second and receives as many. `/proc/PID/task/*/schedstat` showed about 250 context switches
a second, most of them in the Go runtime's monitor thread. A switch costs 50 to 70 µs on this VM.

## Options

Each row compares builds that ran at the same time: 15 nodes with 300 replicas each, 6 s, on a shared 32-core VM.
Percentages of different rows are not comparable, because the other load changed.

| Change | `GOMAXPROCS=1` | `GOMAXPROCS=22` | Kept |
|---|---|---|---|
| Socket reads and writes through `RawSyscall` | 1.36% to 0.82% | 1.68% to 1.11% | yes |
| Pebble's compaction scheduler without its 100 ms ticker | 0.72% to 0.56% | 0.96% to 0.78% | yes |
| A `timerfd` in place of the agent's Go timer | 0.70% to 0.64% | 0.87% to 0.71% | no |
| Sending a beacon early when another arrives, to share the wake-up | 0.70% to 0.61% | 0.87% to 0.80% | no |

An ordinary system call wakes the monitor thread, which then polls every 20 µs until all processors are idle again, and
often takes the processor away in the middle of the write. The socket calls cannot block, so the scheduler need not know of
them. Calls above 256 KiB still take the ordinary path.

The guess was that the agent's own timer caused the rest. Replacing it gained little, and `strace` of that build showed a
second 100 ms timer, which was Pebble's. The constructor that omits it is named for tests, but it is the same scheduler.

The last two changes gain 8 to 18% each and need either Linux-specific code or coupled timers, and the goal is met without
them.

## Memory

After 3,300 workflows a node were created, an idle node had 55 MiB resident: 25 MiB of the executable, which processes
share, and 30 MiB of its own, of which 12 MiB were live. Returning the garbage when the node stops allocating brought that
to 47 MiB (60 nodes, median).

## Scrubbing on an idle node

With 1 or 2 million idle workflows, a node used 0.024 cores, the same for both counts. A profile of an idle node after a load showed
the scrub: its interval was capped at 10 s however small the store, and a range with session records forces the partition's write-back.
The cap is now 5 minutes; a large store still gets the rate that a 14-day pass needs.

## The full timer test on two cores

`go test ./test/workflows -run TestTimersFireOnceAndNeverEarly -full` allows 0.03 cores for 3 nodes with 2 million idle workflows. It had
failed with 0.042 on a busy machine. Four runs on two cores of a shared VM:

| Row cache | Empty cluster, cores | 1 million | 2 million | Heap for each further workflow; the limit is 16 B |
|---|---|---|---|---|
| Objects | 0.027 | 0.021 | 0.601 | -52 B |
| Objects | 0.023 | 0.025 | 0.022 | -30 B |
| Segments | 0.025 | 0.023 | 0.027 | 295 B |
| Segments | 0.035 | 0.029 | 0.027 | 305 B |

The CPU time does not depend on the workflows, but it is close to the limit even without any. The cause of the 0.601 is not
identified. Other jobs saturated the machine during that load, so compactions may have lagged, and the measurement also
included the scrub at 310 s.

The heap check assumes that the first million fills every cache, which no longer holds. Between the two measurements, one
node's block cache grew by 50 MiB, and the trees that order rows before their write-back by 24 MiB. The guess was that
`--memory 512MiB` would fill both in the first half. It did not: one such run grew from 470 to 643 MiB, or 181 B for each
workflow, and used 0.047 cores. That run has no profile, so it did not show that the growth is bounded.

The trees were indeed missing from the cache's budget, and now count. With `--memory 256MiB`, which the test now sets, the second million
changed the heap by -19 B a workflow; with the default 2 GiB, whose caches were half full, by 127 B. The CPU limit still fails: 0.042 and
0.043 cores on 24 shared cores, and 0.049 with no workflow at all. A profile of three idle nodes (0.022 cores) had only wake-ups for
liveness beacons, at about 85 µs for each context switch.

## Counting the context switches

`strace -f` of an idle node with two workers showed what each event costs:

| Event | Each second | Context switches for each |
|---|---|---|
| A beacon arrives | 20 | 1: the poller's thread runs the connection's goroutine, which handles it inline |
| The agent's Go timer, which sends two beacons | 10 | 4 or 5 |
| The worker hub's Go timer | 10 | 4 or 5 |

For a Go timer, the monitor thread wakes at the due time and once more after its own sleep. The poller wakes once or twice, because
its timeout is in whole milliseconds. The goroutine that becomes ready then wakes a further thread, which finds no work. So the guess above was
incomplete: receiving has nothing to remove, and half of the timers were the hub's. The first trial of a `timerfd` replaced only the agent's.

`transport.RunTimer` waits for a `timerfd` through the poller, with raw system calls, which costs one switch. A busy process polls the network late,
so above a tenth of a core it also sets a Go timer. Beacon intervals and timeouts are unchanged.

`keelson dev` with 3 nodes, 48 partitions and 2 workers on 6 cores of a loaded VM; 5 s for each run, in alternation:

| Timers | Switches a second for each node | Cores of 3 nodes |
|---|---|---|
| Go timers | 141, 135, 114, 126 | 0.041, 0.032, 0.023, 0.030 |
| `timerfd` for the agent | 97, 102, 100, 110 | 0.025, 0.028, 0.024, 0.027 |
| `timerfd` for the agent and the hub (kept) | 51, 51, 67, 64 | 0.022, 0.020, 0.024, 0.022 |

The CPU time falls by less than the count, and in one round not at all: a switch costs 70 to 140 µs, depending on the host.
The full timer test passed both of its runs, with 0.028 and 0.019 cores against its limit of 0.03, so a busy host can still fail it.

The floor is 30 switches a second. Two sockets that become ready together still wake two more threads. The hub could skip 8 of its 10 ticks
while no worker has a task. That was not built, because each task would then have to interrupt its timer.

## After the event loop and the run engine

**Memory.** 100,000 idle replicas took 562 MiB against 532 in 0.2.0. The suspect was the larger `replica` struct, but 37% of the heap was decoded configurations: a replica
keeps three, each with its own members and table. They now share the equal ones. The largest of three nodes then had 406, 411 and 410 MiB, against 525, 529 and 534 for 0.2.0 at
the same time. With 2,000 replicas the resident size rose from 40 to 51 MiB meanwhile, probably because the libraries for backups took the executable from 42 to 68 MB.

**CPU time.** `strace` shows the cause of the loss: a beacon takes ten system calls in the event loop, and four in 0.2.0. The nested `epoll` adds four, and the pacer's
`getrusage`, the raw clock and the deferred discard of peeked input one each. Four clusters of 2,000 partitions ran at once on an 8-core VM, for 15 s after 45 s:

| Build | % of a core | Switches a second |
|---|---|---|
| 0.2.0 | 0.136, 0.154, 0.132 | 44, 44, 45 |
| The event loop | 0.145, 0.195, 0.140 | 39, 44, 44 |
| The memory monitor on a `timerfd` (kept for its fewer switches) | 0.153, 0.177, 0.143 | 41, 39, 39 |
| And no `getrusage` for each beacon (not kept) | 0.146, 0.177, 0.137 | 39, 39, 39 |

Neither change has a measurable gain in CPU time, so **the loss remains**: 8 to 15% here, and 25% in `compare -s idle`, which measures 3 s after the last write.
A first series began after 20 s and showed twice the CPU time of 0.2.0. A profile of that interval had a garbage collection, which an idle node runs once to return its memory.
