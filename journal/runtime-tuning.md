# Which runtime tricks still pay

## Problem

The node had four hand-written deviations from the Go runtime, spread over its wiring. Each was measured when it was added,
on code that has since changed: above all, a shard no longer blocks on the disk.

## Method

One binary had an environment variable for each trick. Three one-core nodes ran beside a generator on a fourth core, with 5 s
for each run, and the variants alternated. Other work kept the machine's load average between 16 and 56, and equal runs differed by up to
20%, so only large effects show. CPU is that of all nodes for one operation. No run had a failover.

| Trick | Workload | With | Without | Decision |
|---|---|---|---|---|
| Batch loop on its own `epoll` | `tracking`, 22,000 ops/s, 64 clients: CPU, µs | 72, 81, 75 | 107, 107, 112 | kept |
| Two spare processors while it runs | The same, starting from `GOMAXPROCS=1`: write p99, ms | 12, 6, 7 | 38, 35, 34 | kept |
| At least 4 processors | `kv`, 64 in flight: thousand ops/s | 63, 74, 60 | 47, 43, 42 | kept |
| | `kv-write` of 2 KB: p99, ms | 17, 18, 18 | 34, 28, 22 | |
| | `tracking-cold` with a copy: cores used | 1.81, 1.77, 1.81 | 1.68, 1.52, 1.60 | |
| | The same: read p99, ms | 19, 16, 17 | 15, 12, 14 | |
| `MADV_HUGEPAGE` | Socket closed after SIGKILL, 220 MiB resident, ms | 9, 12, 13 | 46, 39, 35 | kept |
| Parking on a pipe instead of `Gosched` | `tracking`: write p99, ms | 7, 13, 7 | 6, 8, 7 | kept, see below |
| | `kv`, 64 in flight: thousand ops/s | 63, 74, 60 | 70, 60, 71 | |
| | `scan` at saturation: p99, ms | 268, 285, 188, 247 | 243, 253, 268, 210 | |
| | The same with one processor | 197, 259, 274 | 209, 218, 219 | |
| | `tracking` in overload, one processor, 8 clients: thousand ops/s | 72, 80, 82 | 85, 76, 84 | |

A quiet machine then ran `compare -s overload`, which also has one-core nodes and can saturate them. No run had a failover.

| Three alternating runs | All tricks | `Gosched` for the pipe | One processor |
|---|---|---|---|
| Closed-loop peak, thousand ops/s | 446, 420, 448 | 407, 400, 420 | 382, 367, 453 |
| Goodput at three times that, % of the peak | 87, 87, 94 | 88, 99, 94 | 127, 118, 92 |
| p99 before the overload, ms | 42, 47, 49 | 40, 49, 32 | 26, 38, 22 |
| Recovery, s | 0.75, 0.75, 1 | 1, 0.5, 1 | 0.25, 0.75, 0.5 |

## Decisions

- **The pipe was deleted, and restored.** It makes the scheduler poll the sockets every millisecond instead of every 10 ms. The noisy runs showed
  no gain in five workloads, but the quiet ones had a 5 to 10% higher peak with it in each round. It does nothing for overload, which was its
  original reason. A node with several saturated cores was not measured.
- **The minimum of 4 processors is a trade.** It looked useless at first: under `tracking` the batch loop raises the count anyway, and
  with cold data a single processor is better, probably because the kernel then cannot preempt a lock's holder for another thread of the
  process. It also does better in overload. Loads with few clients, and the peak, show the gain of four, which is the larger one.
- What remains is in `internal/node/tuning`. The `epoll` calls stay in `transport`, because they share a connection's reader.
  The two adjustments of the garbage collector were moved there too, and not measured again.
- The event loop (event-loop.md) later removed the pipe, and replaced the minimum of 4 processors and the two spare ones by three
  more than the cores.
