# TypeScript: a node of 0.2.0 dropped a put's TTL

**Found by** an independent test of the clients, during a rolling upgrade. The put was acknowledged, and never expired.

**Cause.** Protobuf ignores an unknown field. The Go client checks the connection's wire version; the HTTP port has none.

**Fix.** A write with an expiry travels as gRPC with JSON, in which every release refuses an unknown field. Asking the
node for its version first was rejected: behind a load balancer, or after a rollback, the write can reach another process.

The first fix used the library's JSON encoder. An independent test of it found that its base64 blocks the event loop for 140 ms
a MiB, which fenced a worker whose sink wrote such items. `Buffer` now encodes the values. A write whose JSON would exceed the
8 MiB of a body, which takes hundreds of keys of control characters, is sent as protobuf.

**Not fixable here.** A client that is generated from the schema and sends protobuf to a node of 0.2.0 has the same
fault. The upgrade steps put servers before clients.

**Cost.** The values of such writes are base64, a third larger.

**Tests.** `retry.test.ts`: "a large write with an expiry takes little CPU time",
"a write with an expiry is JSON, whose unknown fields every release refuses".
