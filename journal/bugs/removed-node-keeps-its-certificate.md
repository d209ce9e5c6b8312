# A removed node's certificate still controlled the cluster

An independent test of access control read an item and dropped a table with the certificate of a node that `node remove` had removed. Only a new CA locked out a retired machine.

**Cause.** The role `node` permits everything, and is bound to [no name](limits-of-credentials.md).

**Fix.** Each server reports hashes of its certificate's key and common name. The store list, which every node stores and a rebuild recovers, names the keys of removed nodes, and all ports refuse them.
A key is listed only once all other servers are known to have another name. The key alone is not enough: the first node to get a renewed, shared certificate could be removed, and the renewal would then lock out all servers.

| Rejected, on paper | Why |
|---|---|
| Accept a `node` certificate as a client only from a current member | Its holder can register as a new node, or act as a manager member |
| Bind the certificate to the node's name | The Kubernetes manifest gives all servers one certificate, and the deployment guide gives one to a node and a member |
| Refuse a common name that equals a removed node's name | It misses the guide's `server-1`, and locks out a member that shares `node-1` |

**Cost.** A machine that joins again after its removal needs a new certificate. With TLS, each heartbeat and each message between members has 21 more bytes. The store list grows by 8 bytes for each removal.

**Left.** [The manual](../../docs/internals/credentials.md#removed-nodes) lists the certificates that stay valid. Clients have no list, so they still accept that certificate from a server at its hosts.

**Tests.** `TestCertificateOfRemovedNodeIsRefused`, `TestKeyOfRemovedNodeIsRefusedOnceNoOtherServerMayUseIt`, `TestNoKeyIsRefusedBelowClusterVersion6` and `TestServerReloadsNoCertificateOfRemovedNode`.
