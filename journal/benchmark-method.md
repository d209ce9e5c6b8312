# Benchmark method

## Problem

The goals are ratios to other systems. A ratio is worthless if the systems run different workload code, if the peer
is badly configured, if the generator is the bottleneck, or if wrong answers are counted as throughput.

## One generator for all systems

`loadgen.Target` has the five calls of the public API and takes its protobuf messages. A peer implements the calls that
it needs, and gets the whole `keelson bench` command through `loadgen.NewSystemCommand`.

The first plan ran the generator inside the comparison program. It was dropped before it was built: an older Keelson
binary would then be loaded by the newest client, although the client is part of what is measured, and the wire format
may differ. Each measurement is now one generator process, started from the binary under test with `--start-at`, and
the comparison program reads its JSON.

## Checks at full speed

Porcupine cannot check a million operations a second. The generator keeps 24 bytes for each key instead: the newest
version that it has seen and that version's checksum. This detects stale reads, lost writes, a version with the wrong
value, and lost or repeated increments; `TestWorkloadsDetectDefects` injects each. It does not detect an anomaly between
two concurrent operations. `keelson verify` does.

## Cost of the generator

Measured with `BenchmarkGenerator` (512-byte puts to a target that does nothing) on 4 cores of a shared machine.

| Variant | Closed loop | Open loop at 2 million offered |
|---|---|---|
| One dispatcher for each processor | 3.4 million/s | 0.54 million/s |
| Half as many dispatchers, each yielding after 128 arrivals while it is behind | 3.1 million/s | 1.04 million/s |

Dispatchers that were behind never blocked. They held every processor and started new goroutines for their whole time
slice, while the goroutines that they had woken waited. The two changes were not measured separately.

Consecutive operations of one goroutine share a deadline context, so an operation times out after 1.0 to 1.1 times
`--timeout`. An open loop that reaches its limit of operations in flight counts further arrivals as errors. Queueing
them in the generator would make the recovery time after an overload a property of the generator.

## What the definition of `tracking` leaves open

- Drift and arrivals are one mechanism: rank 1 is the newest shipment, and one arrives every 10 ms of wall-clock time.
  Generators on many machines then agree on the hot set without communicating.
- A preloaded shipment has 1 to 7 events. Twenty each would be 22 GB on three replicas, too much to load in each round.
  Popular shipments pass 20 events within seconds; scans of unpopular ones return fewer than 20.
- "256 clients" means 256 client instances with their own connections. With 15 nodes that is about one call in flight
  on each connection, so nothing batches on the client side. On `baseline`, `tracking` costs 230 to 320 µs of server
  CPU an operation where `kv` with 8 clients costs 20 µs.
- Pinning each of the 15 nodes to one core gave 1,770, 1,890 and 2,800 ops/s a core on `baseline`. Letting all share
  the 16 cores gave 2,800 in one run. That is inside the range, so the default stays pinned, which isolates the nodes as
  separate machines would; `--share-tracking-cores` selects the other.

Two mistakes of the first version: the preload used all 256 clients and took 61 to 67 s, and the clients opened their
3,840 connections during the warmup, which started each run with a backlog. The preload now uses 8 clients, and an open
loop connects first. The `baseline` binary still has both.

## The peers' settings

| dragonboat, peak ops/s, one run each | `kv` | `kv-write` |
|---|---|---|
| 1 log shard, 2 apply workers (default) | 239,000 | 188,000 |
| 2 log shards, 4 apply workers | 218,000 | 185,000 |

A profile of the dragonboat server under `kv-write` showed 13% of the CPU in the state machine written for this
benchmark. The rest was in dragonboat, the Go runtime and the kernel.

The three peers came out faster than the figures from which the goals were set (etcd 96,000 against 76,000 on `kv`,
dragonboat 239,000 against 157,000, Restate 9,100 against 6,300). The goals are ratios, so they rose with them.
Dragonboat came out worse in two rows. Its idle memory was 1.6 GiB against 1.1 GiB, even with its smallest log buffers.
Its stalls were 1.9 and 2.7 s against 1.4 s; the stall here is the slowest election among the victim's 16 shards.

Throughput was still rising at 4,096 operations in flight for every system, so the default sweep ends at 8,192.

## Four series of one comparison

The same commands give ratios that differ more between days than between commits. Each cell is a ratio of medians of three alternating runs.

| Commit; highest delay from other tenants | `kv` to dragonboat | to etcd | `kv-write` | Read p50 | Write p50 | Step p50 |
|---|---|---|---|---|---|---|
| `0df3c80`; 5% | 1.5 | 3.8 | 2.1 | 1.8 | 1.4 | 8.0 |
| `0df3c80`; 4%, in one run | 3.3 | 8.9 | 2.6 | 2.3 | 1.8 | |
| `5dcfbfa`; 2.3% | 3.3 | 8.2 | 2.3 | 2.1 | 1.6 | 6.7 |
| `9eb0d97`; 0.9% | 2.8 | 7.6 | 2.6 | 2.2 | 1.6 | 6.6 |

The step's ratio fell because Restate was faster (5.6 ms against 6.5). One `overload` run at `5dcfbfa` took 3.75 s to return to its p99, beyond the goal of 2 s.
