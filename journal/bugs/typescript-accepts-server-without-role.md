# TypeScript: the SDK accepted a server without the role `node`

**Found by** an independent test of the clients. A mock server with a `reader` certificate that allows `serverAuth` received
the client's and the worker's tokens, and acknowledged a put.

**Cause.** The SDK used the default check of Node.js, which compares only the host name.

**Fix.** It also requires the organizational unit `node`, as Go does.

**Cost.** A client behind a proxy that terminates TLS must pass its own `checkServerIdentity`.

**Test.** `tls.test.ts`.
