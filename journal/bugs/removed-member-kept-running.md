# A removed manager member kept running if it shared its node's certificate

**Found by** an independent test of removals. After `node remove` and `manager remove`, the machine started again. Its node exited, and its member stayed unready for good.

**Cause.** A member learns of its removal from the membership, which no server sends to a refused key. Only [the node](removed-node-stayed-ready.md) acted on that refusal.

**Fix.** The member also exits when a server refuses its key as removed. A key is listed only once no present member has it.

**Test.** `TestCertificateOfRemovedNodeIsRefused`.
