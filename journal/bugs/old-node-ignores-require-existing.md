# A node of 0.4.0 ignored `require_existing`

A review of the manual found the caveat. During an upgrade, a call with that option created the workflow if its primary still ran 0.4.0. Later nodes refuse the option until cluster version 5.

**Cause.** Protobuf ignores an unknown field.

**Fix.** No client sends the option to such a node.

| Client | Method |
|---|---|
| Go, and so the HTTP port of a later node | It refuses the call on a connection with wire version 4 |
| TypeScript | It sends JSON, in which every release refuses an unknown field, until one such call has succeeded |
| Python | Its gRPC library cannot send JSON. Before the first such call, it makes a read-only one for a type that cannot exist, and requires `not_found` |

A success proves cluster version 5, which no node of 0.4.0 can join, so it holds behind a load balancer too.

**Not fixed.** The HTTP port of 0.4.0 also ignores the header `Keelson-Cluster-Id`, and the option in the protobuf of a generated client. That header has no form that 0.4.0 refuses and 0.5.0 accepts.
A probe would have to precede the requests of every connection, also those of workers, since the node in question belongs to another cluster; that was not built. The native port has always checked the ID.

**Cost.** One more round trip for a Python client's first such call.

**Tests.** `TestRequireExistingReachesNoNodeThatIgnoresIt`, `test_require_existing_reaches_no_node_that_ignores_it` and "a call with requireExisting is JSON until one has succeeded" fail without the fix.
