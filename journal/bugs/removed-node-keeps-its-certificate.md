# A removed node's certificate still controls the cluster

**Open.** An independent test of access control read an item and dropped a table with the certificate of a node that `node remove` had removed. Only a new CA locks out a retired machine.

**Cause.** The role `node` permits everything, and is bound to [no name](limits-of-credentials.md). No fix has been built. These were considered on paper:

| Option | Verdict |
|---|---|
| Accept a `node` certificate as a client only from a current member | Its holder can register as a new node, or act as a manager member |
| Bind the certificate to the node's name | The Kubernetes manifest gives all servers one certificate, and the deployment guide gives one to a node and a member |
| The manager records each server's certificate, and every port refuses that of a removed one | Sound, with the conditions below |

- A certificate is refused only once every remaining node and member is known to have another common name. A digest alone is not enough: the first node to get a renewed, shared certificate could be removed, and the renewal would then lock out all servers.
- A machine that joins again needs a new certificate, which is an upgrade step.
- The list must reach the nodes without growing each heartbeat, and must outlast a manager rebuild.

**Test.** `TestCertificateOfRemovedNodeIsRefused`, which is expected to fail.
