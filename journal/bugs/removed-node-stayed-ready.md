# With TLS, a removed node kept running and reported ready

**Found by** an independent test of recent fixes. A node was paused during its removal. After its return, `/readyz` answered 200 and each call on its HTTP port timed out.
Without a fault, 3 of 24 drained and removed nodes never exited.

**Cause.** A node learned of its removal only from a heartbeat's response. Since [the servers refuse its key](removed-node-keeps-its-certificate.md), the manager can close the connection first, and then refuses the handshake.
A running node ignored each refused handshake.

**Fix.** A node exits when a manager member refuses its key as that of a removed node. One member suffices: the list is committed and only grows, and waiting for all would let one dead member keep the node running.
A refused handshake has only a message, so the node matches a constant that both ends share.

**Cost.** None.

**Test.** `TestCertificateOfRemovedNodeIsRefused` now pauses the node instead of killing it, and requires its exit.
