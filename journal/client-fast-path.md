# The client's cost per operation

## Problem

Every benchmark runs through the client. It needs the latency of one TCP round trip with one caller, and few system calls
with thousands.

`go test -bench . ./client` runs the client against three nodes in the same process that do no other work, with 512-byte
values. Its times include the nodes' share. The machine, a 32-core AMD EPYC VM, was busy with other jobs, and repeats
differ by up to a factor of two.

## Combining writes

A writer goroutine per connection batches well but adds a wake-up to every call, and a flush timer adds its delay. Here the
caller writes inline. If other calls are pending, one caller first yields to the scheduler, so that the runnable callers
add their requests to its write. Microseconds per get on 4 cores, three alternating runs:

| Callers | Always write at once | Yield first (chosen) |
|---|---|---|
| 1 (the same code path) | 26 / 30 / 32 | 35 / 39 / 32 |
| 16 | 12.9 / 12.0 / 14.3 | 7.7 / 9.5 / 8.1 |
| 256 | 5.4 / 7.2 / 7.7 | 4.4 / 3.0 / 4.8 |
| 2,048 | 4.7 / 5.2 / 5.1 | 4.0 / 2.8 / 3.6 |

## No timer and no select per call

A call waits with a plain channel receive. One timer for the process visits the pending calls every 20 ms, and wakes those
whose context has ended or whose node is silent. The cost is that a cancellation is noticed up to 20 ms late. A call with a
near deadline uses a select instead. The first version had a timer per connection, which fired for nearly every call when
256 clients each had 15 connections; see [client-retries.md](client-retries.md).

## Decoding in the caller

The first profile was dominated by cache misses on memory that another core had just written: reading the response code
after the wake-up took 4% of all samples, and the insertion into the map of pending calls 5%. The reading goroutine now
only copies the payload and wakes the caller. The caller decodes it in place, and a table indexed by request ID replaces the
map.

The expected gain in throughput did not appear: 2.15 / 2.37 / 2.16 µs per get before and 2.23 / 2.22 / 2.36 after, and
3.23 / 2.98 / 2.81 µs per put before and 2.72 / 2.95 / 2.20 after. The change stays because the reading goroutine, which is
the serial part of a connection, fell from 20% to 17% of the samples, and because the values of a scan page no longer need
an allocation each.

## Result

| Measurement, 6 cores | Three runs |
|---|---|
| Plain TCP round trip | 20 / 19 / 19 µs |
| Get, one caller | 33 / 39 / 38 µs |
| Get, 2,048 callers, load average 60 | 650,000 / 380,000 / 270,000 a second |
| CPU of `keelson bench -w kv -c 2048 --clients 1`, with its answer checks | 10.1 / 11.2 / 12.9 µs an operation |

One caller costs twice a plain round trip, because the reading goroutine must wake it. A caller that reads the socket
itself while it is alone would avoid that; it was not built, because the 20 µs are under a tenth of a replicated read.
A million operations a second from one client was not measured.
