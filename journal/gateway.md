# The cost of the HTTP gateway and of TLS

## Method

Three nodes and one manager member with 48 partitions on 3 cores, `keelson bench --protocol P -d 2s` on 3 others, three
alternating rounds. Other jobs used about half of every core of the 32-core AMD EPYC VM, so throughput is not a peak figure.
The tables give the CPU time of the three nodes per operation, in microseconds.

- Small: `-w kv --keys 5000 -c 256`, with 512-byte values.
- Large: `-w large-value --keys 8 -c 8`, with 1 MiB values.

| Protocol | Small | Small, TLS | Large | Large, TLS |
|---|---|---|---|---|
| Native | 27.0 / 31.4 / 27.6 | 33.5 / 30.3 / 35.9 | 4,125 / 3,497 / 4,406 | 4,905 / 4,774 / 5,245 |
| gRPC | 202 / 173 / 155 | 206 / 198 / 179 | 6,360 / 5,580 / 5,757 | 10,758 / 8,993 / 9,778 |
| JSON | 158 / 147 / 122 | 201 / 189 / 170 | 6,882 / 6,024 / 7,340 | 9,732 / 10,400 / 8,619 |

With one caller, the native read p50 was 0.29 / 0.25 / 0.27 ms without TLS and 0.32 / 0.22 / 0.26 ms with it. Without TLS,
gRPC had 0.72 / 0.77 / 1.07 ms and JSON 0.63 / 0.61 / 0.73 ms.

## Large values in JSON

This was the worst gap in absolute time: 12,213 / 11,901 / 11,035 µs. protojson scans a string rune by rune, and took 42% of
the profile. Replacing it altogether would mean a second implementation of protobuf JSON. Instead, the two responses that
hold items are encoded directly, and a write's long base64 values are cut out before protojson parses the rest. Fuzz targets
compare both directions with protojson.

| 1 MiB value | protojson | Gateway |
|---|---|---|
| Decode | 8.1 / 7.1 / 6.4 ms | 2.4 / 2.4 / 2.7 ms |
| Encode | 5.1 / 4.8 / 5.0 ms | 1.0 / 1.1 / 0.9 ms |

In runs that alternated with the 12,213 µs above, an operation took 10,130 / 7,849 / 8,441 µs.

## Small calls

The profile is flat: a third is system calls, and most of the rest is `net/http` and the scheduler. Each call has its own
read and write, and takes a second hop to the primary. Without TLS, Go's HTTP/2 server reads each frame header separately. A
read buffer lowered the reads per gRPC call from 6.1 / 6.5 / 6.9 to 3.1 / 2.8 / 2.2; the CPU gain was below the noise.

## Small gRPC calls

`kv` over gRPC reached 28% of the Go client. In the server's profile, a fifth was the writes of the HTTP/2 connection, two or
three for each call, and the generator's had 14%. The rest of both was flat: `net/http`'s goroutine for each stream and each
flush, its channels and header maps, and Connect. The store's own work was about an eighth. Compression was already off, the
codec was vtprotobuf, the collector took 1.5% and stack growth 4 to 5%.

All runs are `keelson bench -w kv --keys 5000 --protocol grpc` on 3 nodes and tmpfs, in alternating rounds. Other jobs
loaded the rest of the VM, and the CPU time of one build varied by a factor of 1.5. Differences below 10% mean nothing.

| `-c 128`; 3 server and 3 generator cores | ops/s | Server, µs/op | Generator, µs/op |
|---|---|---|---|
| Before | 21,809 / 18,381 / 17,089 | 136 / 158 / 170 | 100 / 121 / 124 |
| The server coalesces its writes (chosen) | 25,970 / 20,101 / 20,609 | 112 / 143 / 140 | 83 / 104 / 105 |
| The generator does too (chosen) | 21,997 / 22,160 / 23,234 | 133 / 130 / 123 | 90 / 90 / 87 |
| The server coalesces; the generator uses grpc-go | 23,982 / 22,531 / 18,126 | 123 / 128 / 160 | 68 / 69 / 84 |
| Native protocol | 92,234 / 96,512 / 82,661 | 31 / 29 / 34 | 21 / 19 / 21 |

The servers are the bottleneck here, and the medians rise from 20% to 24% of the native protocol. On 2 and 2 cores, the
first and the third row had 10,815 / 9,949 / 8,376 against 12,007 / 14,157 / 6,528, and in a later series 12,831 / 13,898 /
12,589 / 10,804 against 19,583 / 15,931 / 8,780 / 11,977. One node with 32 callers on two connections gained nothing: 17,332 /
17,990 / 20,134 against 18,422 / 17,752 / 14,218. A single caller pays for the goroutine that flushes: its read p50 went from
0.78 / 0.76 / 0.80 / 0.74 to 0.84 / 0.76 / 0.84 / 0.88 ms.

| Rejected; `-c 512`, 2 and 2 cores, grpc-go generator | Server, µs/op | Coalescing alone, same rounds |
|---|---|---|
| No flush before the trailers, and one buffered read of the body | 106 / 142 / 93 / 72 | 105 / 95 / 92 / 72 |
| And the handler's stack grown in one step | 101 / 95 / 76 / 111 | the same |
| And no `Date` header | 108 / 94 / 73 / 98 | the same |
| All three, in an earlier series | 160 / 98 / 84 / 81 / 99 / 86 | 125 / 111 / 106 / 102 / 99 / 102 |
| grpc-go's server: a prototype with two methods, and no authorization or limits | 37 / 46 / 40 | 104 / 65 / 104 |

The gain of the earlier series did not recur. grpc-go's server is the only large gain, 42,500 to 52,100 ops/s against 19,100 to
30,500, and it has three costs:

- It serves whole connections and only gRPC. On the shared port, a proxy that sends gRPC and JSON over one HTTP/2 connection
  would break, so it needs a port of its own.
- It reads a whole message before any handler runs, so the gateway's memory budget could not bound the bodies.
- Linking it takes the executable from 37 to 47 MB and adds 4 MiB to an idle node's resident size. That also ruled it out
  for the generator, which is in the same executable.

## TLS on the native protocol

`crypto/tls` returns one record per read, so a node handled and flushed each of a peer's writes separately, where it
handles everything in the socket at once without TLS. The reader now continues with the records already in memory.

| Small, native | Writes per operation | CPU, µs |
|---|---|---|
| Plaintext | 0.8 / 0.8 / 0.7 | 35.2 / 33.9 / 34.0 |
| TLS, one record per batch | 1.0 / 1.0 / 1.0 | 44.1 / 34.3 / 41.9 |
| TLS, all buffered records | 0.8 / 0.8 / 0.7 | 36.8 / 41.5 / 37.6 |

By the medians, TLS costs 11% here and 21% in the first table.

## An own HTTP/2 server, built and removed

The goal for `kv` over gRPC is half of the native rate. Two designs were built:

- **528f1bf** replaced the HTTP/2 server of `net/http` with 900 lines on the framer of `golang.org/x/net/http2`: one reading goroutine, and handlers that encode their
  response under the connection's mutex. All handlers, the port and the memory budget stayed. It passed 138 of h2spec's 145 cases, as `net/http` does, though not the same ones.
- **f272ff4** also served five unary methods without Connect.

| 128 callers, thousand ops/s | 3 one-core nodes | 3 nodes of 4 cores; the host withheld CPU time in some runs |
|---|---|---|
| `net/http` and Connect (kept); in the last column, 0.2.0 | 54.2 / 53.2 / 53.6 | 48.3 / 22.9 / 46.1 |
| The own server | 79.2 / 80.3 / 77.8 | 70.4 / 72.5 / 53.8 |
| And no Connect | 88.2 / 90.0 / 88.4 | 52.3 / 76.6 / 26.5 |
| Native protocol, on the build with the own server | 240 / 240 / 229 | 120 / 122 / 45 |

The server gained 48% by itself, and the bypass of Connect 12%. System calls were then 52% of the profile, with the second hop to the primary.
That would have met the goal on 4 cores. ed41b7b removes both all the same: streams, flow control and gRPC framing on a public port are plumbing, which this
project takes from maintained libraries. grpc-go still has the three costs above, so **the goal is missed**.

The small changes were tried again on one-core nodes of a slower host, and again gained nothing: 24.9 / 23.6 / 30.1 thousand ops/s without them,
27.2 / 22.6 / 25.1 with no flush and no `Date` header, and 31.3 / 22.9 / 25.8 with the stack also grown in one step.

## Stock clients

- A scan page counted only keys and values, so a full one exceeded the 4 MiB that gRPC clients accept. The primary now reserves 56 bytes for each item and 4 KiB for the
  token. Cutting the page in the gateway was rejected, because it would have to build page tokens too.
- Errors quoted whole field names and values. The gateway keeps the first and the last 1,200 bytes, because the cause can stand at either end.
- `inbox` became `inbox_messages` with its old JSON name. Renaming `inbox_count` would have broken more callers. A test checks every public message for such Java collisions.
- The release archive turns links into the source tree into plain text, since the project has no public URL.

## Small changes, a third time

The goal became 70 µs of the nodes' CPU time for a small call. In the profile of a one-core node under `kv` over gRPC, the handler's goroutine had 38% (of which Connect's own work was about 23, and the
forwarding client 8), the HTTP/2 connection's goroutines 20%, the scheduler 10% and the event loop 23%.

One experiment combined all that is possible without replacing a library: no flush before the trailers, no `Date` header, the stack grown in one step, and a deadline without a child context, whose map
had 5% of the profile. `bench/interfaces.sh` at fbc42411, three alternating runs, in µs:

| | Native | gRPC | JSON | gRPC over native |
|---|---|---|---|---|
| Unchanged | 38 / 49 / 37 | 191 / 219 / 169 | 158 / 205 / 153 | 5.0 / 4.5 / 4.6 |
| The experiment | 50 / 52 / 39 | 311 / 291 / 168 | 308 / 196 / 170 | 6.2 / 5.6 / 4.3 |

It gained nothing, and only commit d032b959 has it. Handing a call to the local event loop without a socket was not built: by the profile the hop is at most 22% of a call, and only one call in as many as there are nodes
is local, so it would save about 7% on three nodes and nothing on fifty.

**The goal is missed for unary calls.** Their cost is that of an HTTP request, so what helps is to [share one among calls](typescript-client-cost.md#batches), which any gRPC client can do.
