# One node's faulty tokens file stopped every worker

**Found by** an independent test of the SDKs. The tokens file of one of three nodes disappeared, and each TypeScript worker exited within 14 s.

**Cause.** A node fails closed, and the worker took one stream's `unauthenticated` for the cluster's answer. A starting Go worker did the same with its first
endpoint. The TypeScript client kept preferring the refusing endpoint.

**Fix.** A worker stops only if it has no stream, every endpoint has failed in turn, and one of them refused the credential. The TypeScript client
sends its later calls to the next endpoint. It does not repeat the refused call, which would turn a wrong token into an unknown outcome.

An independent test of this fix showed that such a refusal of a further attempt also ended the healthy first one, in 9 of 26 slow calls. A call now waits for its other attempts
("a slow attempt still succeeds after another endpoint has refused the credential").

**Cost.** A worker with a wrong token exits 250 ms later for each further endpoint.

**Tests.** `TestWorkerStopsOnlyIfNoEndpointAcceptsItsCredential`, "a worker stops only if no endpoint accepts its credential",
"later calls leave an endpoint that refuses the credential".
