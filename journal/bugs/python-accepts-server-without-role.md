# Python: the SDK sent its token to any server of the CA

**Found by** a review of the known issues. It is [TypeScript's bug](typescript-accepts-server-without-role.md), which the Python guide stated as a limit.

**Cause.** grpcio has no callback for the server's certificate, and does not show it.

**Fix.** The SDK makes a handshake with `ssl`, checks the role, and gives the channel only such certificates as its roots. gRPC sets `X509_V_FLAG_PARTIAL_CHAIN`, so a leaf can be one.
A failure of the transport repeats the handshake in the background, and a new certificate replaces the channel. For a load balancer, handshakes continue until a certificate repeats, and the set accumulates.

| Rejected | Why |
|---|---|
| The handshake alone | A server can pass that connection to a node and take the next, and grpcio reconnects unseen |
| A local relay that terminates TLS | Every byte would need the GIL, and `ssl` loads a key only from a file |
| A root with a name constraint for `OU=node` | It matches only a prefix of the subject, and other CAs put other attributes first |

**Cost.** Two more handshakes for each endpoint of a client, and for each stream of a worker. A proxy needs `checks_role=False`.
It ran with grpcio 1.51 and 1.71 on OpenSSL. BoringSSL, which the wheels use, accepts such a root by its source (`check_trust`), but was not run.

**Test.** `test_tls_refuses_a_server_without_the_role_and_follows_new_nodes`.
