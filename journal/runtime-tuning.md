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
| Parking on a pipe instead of `Gosched` | `tracking`: write p99, ms | 7, 13, 7 | 6, 8, 7 | **deleted** |
| | `kv`, 64 in flight: thousand ops/s | 63, 74, 60 | 70, 60, 71 | |
| | `scan` at saturation: p99, ms | 268, 285, 188, 247 | 243, 253, 268, 210 | |
| | The same with one processor | 197, 259, 274 | 209, 218, 219 | |
| | `tracking` in overload, one processor, 8 clients: thousand ops/s | 72, 80, 82 | 85, 76, 84 | |

## Decisions

- **The pipe is gone.** It made the scheduler poll the sockets every millisecond instead of every 10 ms. That mattered with hundreds of
  connections, of which one poll takes 128, but such a node now runs the batch loop. The rows with one processor stand for a larger
  node, whose executors can occupy every processor; a node with several saturated cores was not measured.
- **The minimum of 4 processors is a trade.** It looked useless at first: under `tracking` the batch loop raises the count anyway, and
  with cold data a single processor is better, probably because the kernel then cannot preempt a lock's holder for another thread of the
  process. Only loads with few clients showed its gain, which is the larger one.
- What remains is in `internal/node/tuning`. The `epoll` calls stay in `transport`, because they share a connection's reader.
  The two adjustments of the garbage collector were moved there too, and not measured again.
