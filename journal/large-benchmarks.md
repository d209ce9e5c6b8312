# Benchmarks for data beyond memory

## Problem

The first figures for data beyond memory came from scripts, and `compare`'s `tracking-cold` could not replace them. It
writes a shipment in one request, so its events lie in one block and a cold scan looks as cheap as a get. It puts all
servers in one cgroup, and it loads each release with that release's own generator, whose keys differ. Nothing measured
bytes written, disk reads or a repair of real bytes. `scale tracking-large`, `tracking-cold`, `repair` and `rack-loss` do.

## The preload

It makes 39 passes over all shipments. A shipment has 1 to 39 events, 20 on average, in one write each, spread evenly
over the passes; its status comes with the last. No shipment goes quiet before the end, which is the worst case for
scans. `--events-per-write` trades that for time: on 2 shared cores, 1 event in a write gave 27,000 events/s and 10 gave
94,000 (one run each, with different node counts).

The preload runs without a memory limit. The servers are then killed, their files are evicted from the page cache, and
they restart in their cgroups. A cached page stays charged to the cgroup that touched it first, so without the eviction
a reopened directory would be served from memory that no limit counts.

## The generator

There is one process for each core, for the reasons in [benchmark-method.md](benchmark-method.md). Generators that share
keys cannot check one another's writes, so each one owns the shipments with its index modulo their number.

One generator with 105 connections, on one core, against one node on another; the machine was shared:

| Variant | µs of generator CPU for an operation at 17,000 ops/s, three alternating runs |
|---|---|
| Draw ranks until the shipment is an owned one (12 draws) | 37.7, 38.1, 35.7 |
| Give each 12 consecutive ranks to the owned shipment among them (chosen) | 36.0, 30.8, 32.6 |

The second averages a shipment's popularity over 120 ms of the drift. The first variant held 25,000 ops/s on 0.86 cores. So
twelve processes should offer 200,000 ops/s at about 60% of their cores; that is arithmetic, and each report prints
the generators' CPU use. System calls are 43% of the profile, because 256 clients have almost nothing to batch.

## The condition

`--conditional` requires that the new event is absent. A comparison of the status's version was rejected: the generator
would have to read a cold status first, which changes the mix and warms the row, and hot shipments would conflict.
The chosen condition needs a lookup in a cold shipment and must always hold, so a failure is a wrong answer. Event keys had 12 random bits
after the microsecond. By arithmetic two would collide in 3% of the full runs, so those bits are now a sequence number.

## The figures

| Figure | Source |
|---|---|
| CPU | `/proc/PID/stat` of the nodes and the managers |
| Disk reads | `/proc/diskstats`, because `/proc/PID/io` counts no requests and the blkio cgroup's counters were empty. The nodes' own bytes are printed beside the device's: if they differ, another process used the disk |
| Bytes written | `/proc/PID/io`, over 3 times the keys and values of the acknowledged writes. `keelson_wal_written_bytes_total` separates the WAL where a release has it |
| Packets | TCP segments that all machines, or the network namespace, have sent, pure acknowledgements included |
| Bytes kept in a repair | The removed nodes' files without their WAL. The survivors' growth is printed too; on Pebble it includes data that awaits compaction |
| Bytes written in a repair | The survivors', with and without the load's writes at their rate before the fault |

On several machines a separate exporter reads these counters. Metrics in the node would have needed no second process,
but released versions lack them, and the comparison with those is the purpose.

## The time of a fault

`scale collect` needs a schedule and agreeing clocks. Here a person cuts the rack off at any time. The generator keeps
the calls to the rack's primaries, and takes the longest interval without a success in the 10 s before the manager's
verdict as the outage. With SIGSTOP at a known time, that was within 0.3 s in three runs. A primary that leaves the rack
before the fault blurs the interval, so the report also counts the failed and late calls of the whole run.
