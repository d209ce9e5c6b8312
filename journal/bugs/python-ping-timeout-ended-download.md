# The Python client never completed a download of over 5 s

**Found by** an independent test of the [keepalive](python-waits-on-dead-path.md), which had caused it. A get of 1 MB at 1 Mbit/s lost its connection every 5 s, until its deadline.

**Cause.** gRPC sends a ping after the first data of a response, to size its window. The answer waits behind that response, and the timeout of 5 s applies to every ping.

**Fix.** A client's channel has a fixed window of 4 MiB and sends no such pings. The get takes 8.0 s on one connection, as with 0.5.0. Keepalive pings start only after 2 s without input.

**Cost.** The window no longer grows, so a connection receives about 4 MiB for each round trip at most; not measured. A download that stalls for 2 s, and then has over 5 s of data in flight, can still lose its connection and start again.

**Test.** `test_download_may_take_longer_than_the_timeout_of_a_ping`.
