# TypeScript: a node of 0.2.0 dropped a put's TTL

**Found by** an independent test of the clients, during a rolling upgrade. The put was acknowledged, and never expired.

**Cause.** Protobuf ignores an unknown field. The Go client checks the connection's wire version; the HTTP port has none.

**Fix.** A write with an expiry travels as gRPC with JSON, in which every release refuses an unknown field. Asking the
node for its version first was rejected: behind a load balancer, or after a rollback, the write can reach another process.

**Not fixable here.** A client that is generated from the schema and sends protobuf to a node of 0.2.0 has the same
fault. The upgrade steps put servers before clients.

**Cost.** The values of such writes are base64, a third larger.

**Test.** `retry.test.ts`: "a write with an expiry is JSON, whose unknown fields every release refuses".
