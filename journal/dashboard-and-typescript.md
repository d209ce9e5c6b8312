# The dashboard and the TypeScript SDK

## No server side for the dashboard

The page calls the public JSON API and reads `/metrics` with the visitor's credential. A private endpoint would be a second
path to authorize. The cost is that the latency plots cover one node; cluster-wide quantiles belong to Prometheus.

The bundle is committed, so that a Go toolchain alone builds the binary, and CI fails if it is outdated. Its types come from
the .proto files, but it imports no protobuf runtime.

Strings enter the page only as text nodes. The content security policy also requires Trusted Types, so a later use of
`innerHTML` fails in the browser tests instead of becoming an injection.

## A map of 100,000 partitions

One cell per partition would be about 1 pixel in a 650 by 260 pixel panel, where one unavailable partition is invisible
and cannot be clicked. The map has at most 2,500 cells instead; a cell takes the color of its worst partition, and a click
zooms in. The price: a lost rack affects partitions all over the range, so nearly every cell turns amber. The legend has
the exact counts, and a partition without a quorum still stands out in red. The manager sends one byte per partition.

## Connect's session manager

The first SDK used `Http2SessionManager` with its pings. The test that pauses a node ended the whole process with an uncaught
"PING timed out". Its source shows why: it removes the session's error listener on a state change, and the retry of a failed
stream can change the state before the session emits its error. It also has no timeout for a dial, and its ping timeout
fires after the event loop was blocked. `src/connection.ts` replaces it in about 60 lines.

## Unknown outcomes over gRPC

Connect gives transport failures ordinary codes, such as `internal` and `aborted`, and `aborted` is also the code of a
failed handler, which means "not applied". The client therefore trusts a code only if the error carries a `grpc-status`.
Every write has a request ID, because a retry may reach another gateway, which cannot continue the first one's session.

With client and worker in one Node.js process, 50 callers and TLS, 5,000 calls took 3.2 s on a busy machine (one run).

## A dashboard that states only what it knows

The page replaced a panel's children whenever any differed. While primaries moved, that replaced every node's button each second, between the press and the release of a click.
Patching with `morphdom` was one call; a framework would have been a rewrite. A patched button can keep an old listener, so buttons now carry their target as data, and one listener writes it
to the URL's fragment. That also made the URLs shareable. A fragment is never sent to the server, so a customer's key appears in no access log.

One failed call had left its panel empty, which read as "None in progress", and a failed status left the old counts dimmed. Each panel now polls by itself and says "Unknown" with the cause.
The plots had shown one node's `/metrics`; they now use the leader's sum of all nodes, which deleted the parser of the Prometheus format.

Against the earlier page, the six new or extended browser tests that were run failed, and they pass now. The tests with 100 and 1,000 nodes use synthetic responses in a real browser.

The test of a missing leader then failed in one full run of three. A timeout named the last attempt, and that was usually one that the deadline had cut short, or a dial of a dead node:
three of four calls blamed a node. The client now keeps a node's answer about the manager for that message.
