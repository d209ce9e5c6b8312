# Python: the client waited beyond its timeout, or stayed with a dead path

**Found by** independent tests of the SDKs and of the environment. The other SDKs already had the last three fixes.

| How it showed | Cause | Fix |
|---|---|---|
| A client in a forked child blocked for good | The child has the core of grpcio without its threads, and only grpcio kept the deadline | The invoker keeps the deadline too. Channels open on first use, and a child of a process with an open one raises an error |
| Every get failed for 334 s after a machine behind a load balancer had failed | No keepalive | Pings after 2 s, with a timeout of 5 s. A worker's stream keeps its own rule |
| A worker never attached while the first name server was silent | Its 3 s included the lookup | They start once the registration is written. The channel limits a dial to 3 s, without the lookup |
| 4 of 8 queries of 5.5 s timed out | A further attempt started after 2 s, and the primary ran both | A query moves only after a read of its key has failed |

TypeScript repeated a query at half of its timeout, with the same result, and now makes that read too. Dropping a cancelled call in the primary would not do: the second
attempt starts at the moment at which the first one ends.

**Cost.** A query leaves a silent endpoint 1 s later. An upload that delays a ping for 5 s loses its connection.

A node behind a load balancer can also answer pings while it is cut off from the cluster. A Python or TypeScript client with one endpoint therefore connects again when an attempt fails
after 2 s without any success. The calls on the old connection continue. Its test is `test_client_leaves_a_node_behind_its_only_endpoint_that_serves_no_call`, with one like it in `retry.test.ts`.

**What remains.** The Java example still abandons an attempt after 2, 4 and 8 s.

**Tests.** `test_forked_process_works_or_is_refused`, `test_deadline_ends_an_attempt_that_grpcio_never_ends`, `test_client_leaves_a_dead_connection_of_its_only_endpoint`,
`test_time_of_a_worker_stream_starts_with_its_connection`, `test_query_is_repeated_only_if_its_primary_is_silent`, and "a late query is not repeated while its primary answers reads".

## The other fixes to one client

| Fix | In the others |
|---|---|
| [The server's role](typescript-accepts-server-without-role.md) | [Added to Python](python-accepts-server-without-role.md) |
| Python refuses generators, and a token with a line break | [Added to TypeScript](typescript-generator-counts-as-delivery.md) |
| Python takes `not_found` for a logged result | [Added to TypeScript](logged-refusal-stays-unknown.md) |
| [A refused credential](one-refusal-stops-worker.md), [a committed call](typescript-committed-call-looks-refused.md), [a large result](typescript-step-result-closes-stream.md), [the drain](drain-cuts-cleanup-short.md), [the rate of further attempts](typescript-stays-on-dead-endpoint.md) | Python has them, by reading |
| [A TTL at an old node](typescript-ttl-dropped-by-old-node.md) | Python needs a cluster of 0.5.0 |
