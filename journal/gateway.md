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
read buffer lowered the reads per gRPC call from 6.1 / 6.5 / 6.9 to 3.1 / 2.8 / 2.2; the CPU gain was below the noise. Small
calls still cost five to six times the native protocol. Closing that gap would take another HTTP server.

## TLS on the native protocol

`crypto/tls` returns one record per read, so a node handled and flushed each of a peer's writes separately, where it
handles everything in the socket at once without TLS. The reader now continues with the records already in memory.

| Small, native | Writes per operation | CPU, µs |
|---|---|---|
| Plaintext | 0.8 / 0.8 / 0.7 | 35.2 / 33.9 / 34.0 |
| TLS, one record per batch | 1.0 / 1.0 / 1.0 | 44.1 / 34.3 / 41.9 |
| TLS, all buffered records | 0.8 / 0.8 / 0.7 | 36.8 / 41.5 / 37.6 |

By the medians, TLS costs 11% here and 21% in the first table.
