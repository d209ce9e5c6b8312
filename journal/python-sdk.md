# The Python SDK

## Problem

A first Python worker, written from `worker.proto` for a trial application, had 66 lines, without item reads, cancellation, draining or limits. A handler that held the GIL for 1.7 s
lost its streams ("no answer to a ping within 700ms"), ran again, lost them again, and its call ended at the deadline.

## A handler that holds the GIL

| Option | GIL hold | Machine failure | Cost |
|---|---|---|---|
| **The worker registers a longer ping timeout** (chosen) | up to 10 s, or 60 if configured | its work waits as long | one field |
| A relay process owns the streams and answers pings | any | 1 s | A second process under every worker, a further hop, and a liveness check between the two, because a paused handler process would look alive |
| The node counts HTTP/2 pings, which grpcio's C core sends | any, in principle | 1 s | `net/http` does not show them, and a proxy would answer in the worker's place |

Only the first was built. A crash or an exit still closes the socket at once, so only silent failures are slower. The worker's own timeout for a silent node counts its
periodic checks and not the time, or the stall would end the stream from that side. The test holds the GIL with `ctypes.PyDLL(None).sleep(4)`, which needs no CPU.

## Threads, not asyncio

Handlers that call a database driver or a C library block, and one of them would stall an event loop for every workflow. Each task therefore has a thread, without a bound,
because a handler may wait for another workflow's call. `ThreadPoolExecutor` joins its threads at the exit, so a fenced handler that never returns would outlast the drain timeout;
the SDK has a pool of daemon threads. An `async def` sink would return a coroutine without running, and its effect would count as delivered, so the SDK refuses the function, and
also any awaitable result of a wrapper.

## Values

Plain dicts, as in TypeScript, keep unknown fields for free but check no input, so `null` would fail somewhere inside the handler. pydantic would
check them, but is a compiled dependency whose version the application also chooses (Debian 12 has 1.10). The SDK converts annotated dataclasses itself, with Go's rule for
unknown fields. Keeping them in a hidden attribute was rejected, because `dataclasses.replace` would drop it silently.

## Generated code

The protobuf modules are committed, so an installation needs only setuptools. The first version was generated by conda-forge's protoc 29 by accident, and did not import with Debian's
runtime: since version 26, generated code refuses an older runtime. The output of 3.21 works with both, and `generate.sh` now checks the version.

## Attempts are futures

A blocking grpcio call cannot be joined by a second attempt on another endpoint, and a paused node would hold it until the deadline. Cancelling it after 2 s instead would
run a slow read-only handler again and again. Every attempt is therefore a future, for which grpcio starts a thread whenever the channel was idle.

| Client's CPU time for a get of 512 bytes, µs; three alternating rounds on a heavily loaded machine | 1 thread | 16 threads |
|---|---|---|
| Blocking grpcio call | 834 / 856 / 764 | 697 / 625 / 559 |
| grpcio future | 1,130 / 1,289 / 1,334 | 678 / 637 / 684 |
| The SDK | 1,270 / 1,389 / 1,578 | 779 / 704 / 684 |

On an idle machine the SDK's get took 507 / 530 / 418 µs with one thread and 197 / 210 / 168 µs with 16 (`bench/interfaces.sh`). It sends no batches: its callers are threads, which share no turn of an event loop.

## Under faults

16 threads called counters on two Python workers for 45 s, with a request to a sink at every fifth step. Meanwhile each of four nodes was paused for 5 s and then killed, the workers were replaced four times
by SIGTERM and SIGKILL, and 4 partitions split into 16. Each of the 11,621 calls returned the next number, the longest after 2.3 s, and each of the 2,319 requests had one reply with its step's metadata.
