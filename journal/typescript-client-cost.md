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
