# Connections without credentials took every HTTP slot

**Found by** a review of the documents, and confirmed: 2,500 health checks that announced a body and never sent it left
no connection for anyone.

**Cause.** The limiter protected every connection that net/http calls active, and exempted health checks from the reserve.

**Fix.** Only an authenticated call protects its connection. All others can be replaced, so the exemption is deleted.

**Elsewhere.** The native port gives a client slot only after authentication, and evicts a handshake after 500 ms.

**Cost.** Each call of HTTP/2 takes the limiter's mutex twice.

**Test.** `TestIdleConnectionsLeaveDescriptorsForStoragePeersAndProbes`.
