# The Python client never completed a download of over 5 s

**Found by** an independent test of the [keepalive](python-waits-on-dead-path.md), which had caused it. A get of 1 MB at 1 Mbit/s lost its connection every 5 s, until its deadline.

**Cause.** gRPC sends a ping after the first data of a response, to size its window. The answer waits behind that response, and the timeout of 5 s applies to every ping.

**Fix.** A client's channel sends no such pings. The get takes 8.0 s on one connection, as with 0.5.0. Keepalive pings start only after 2 s without input.

**Cost.** The window no longer grows, which slows large responses on a long path. With a scripted server behind a proxy, grpcio 1.71 and a busy machine:

| Value | Added round trip | One get, before and after | Gets a second of 16 threads, before and after |
|---|---|---|---|
| 1 MB | None | 8 ms, 7 ms | 205, 207 |
| 1 kB | 100 ms | 103 ms, 103 ms | 149, 153 |
| 30 kB | 100 ms | 103 ms, 103 ms | 149, 45 |
| 1 MB | 100 ms | 107 ms, 206 ms | 93, 49 |

A download that stalls for 2 s, and then has over 5 s of data in flight, can still lose its connection and start again.

**Wrong guess.** `grpc.http2.lookahead_bytes` would set a larger fixed window. From 4 to 64 MiB it changed none of these figures.

**Test.** `test_download_may_take_longer_than_the_timeout_of_a_ping`.
