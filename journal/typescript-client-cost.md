# The CPU time of a call from TypeScript

## Problem

A get, put or call cost the TypeScript client 670 to 885 µs of CPU time, so one process made at most 1,900 a second. The same get through plain `node:http2` took about 100.
In the profile, Connect's asynchronous iterators had 33%, the collector 16%, abort signals 7%, and errors that Connect creates to end a successful call another 7%. The goal is 150 µs.

## Unary calls on `node:http2`

The client frames a unary call itself, and leaves only the parsing of a failure to Connect. A list of listeners replaces the `AbortController`. The worker's stream stays on Connect, since
its cost is shared by a batch.

| 64 callers, one run on a loaded machine, µs | put | get | call |
|---|---|---|---|
| Connect's transport | 1,261 | 719 | 531 |
| `node:http2` | 186 | 168 | 183 |
| Plain `node:http2` without decoding, as gRPC | | 113 | |
| The same in Connect's unary protocol, which has no trailers | | 113 | |

The protocol without trailers gains nothing, so the client stays with gRPC, which users' proxies are configured for.

## Batches

That left the client at 1.5 times a floor which is itself near the goal: `node:http2` spends over 100 µs on each stream. The node pays for each stream too, and
[small changes there have gained nothing](gateway.md#small-changes-a-third-time). So the calls that start in one turn of the event loop now share a stream, through `BatchService`.

| Design | Decision |
|---|---|
| A long-lived stream in both directions, like a worker's | Rejected. It needs its own flow control, limits, revocation and liveness, and pins a client to one node behind a load balancer |
| A unary batch | Rejected. Every call would wait for the slowest, such as a handler of 30 s or a partition in a failover |
| **One request, and a stream of results** | Chosen. The gateway's limits apply as they are, and each call runs through its unary handler |
| Routing in the client, to save the second hop | Not built. It is a second implementation of routing, splits and failover, and would divide each batch among the nodes |

A call waits for no timer, and a call that is alone stays a unary request. Each call of a batch holds a slot, a part of its table's share and its own memory. The batch gives its
memory back once its calls have started, and its slot belongs to the last call: otherwise hanging handlers of one table could hold twice their share. A node of 0.4.0 answers 404, and the
calls are then sent alone.

`bench/interfaces.sh` on an otherwise idle virtual machine whose speed varied by a third; three alternating runs, in µs. The middle row is the last with batching disabled.

| 64 callers | Client: put | get | call | Nodes | Gets a second |
|---|---|---|---|---|---|
| Connect's transport (6f19006a) | 504 / 540 / 451 | 427 / 442 / 400 | 437 / 511 / 477 | 243 / 342 / 237 | 2,329 / 2,255 / 2,495 |
| `node:http2` | 199 / 189 / 125 | 182 / 134 / 112 | 183 / 197 / 138 | 277 / 255 / 200 | 4,646 / 5,876 / 7,738 |
| And batches (fbc42411) | 48 / 80 / 51 | 32 / 45 / 29 | 54 / 83 / 44 | 92 / 120 / 90 | 25,272 / 16,743 / 27,938 |

| 1 caller | Client: put | get | call |
|---|---|---|---|
| Connect's transport | 643 / 1,338 / 744 | 584 / 807 / 741 | 618 / 1,062 / 1,074 |
| Now | 345 / 356 / 335 | 261 / 315 / 280 | 306 / 372 / 281 |

In the same runs, the medians of Python's put, get and call were 266, 197 and 233 µs with 16 threads, and 489, 507 and 496 µs with one. The nodes took 455 and 1,181 µs.

The goal is met by a factor of three under concurrency, which is when the CPU time limits a process. **One caller misses it**, since no system call or wakeup is then shared.
The node figures weight the operations by their counts, and the faster client makes relatively more gets, which flatters the last row somewhat.

200 callers incremented and read back their own counters for 45 s while each of four nodes was paused for 5 s and then killed, and 4 partitions split into 16. All 70,231 results were right, and the longest
pair of calls took 2.0 s.
