# A denied worker left no audit record

**Found by** an independent test of the audit log.

**Cause.** Only the authorization of requests wrote records. The handshake, a worker's registration and a backup task
have checks of their own.

**Fix.** All three write a denial record. There is no cost.

**Test.** `TestSecuredCluster/audit_log`.
