# A denied write used the quota of the table

**Found by** an independent test of the roles. One denied put of 1 MiB made the table's own reads fail for 6 s.

**Cause.** The dispatcher charged a request when it queued it. The shard authorized it later, because only the primary
knew the table's name.

**Fix.** The connection authorizes and audits a request before it is queued, with the name that the table's share already
holds. That deletes the queue of audit records and its goroutine. A request that arrives before the process's first primary
of the table is redirected, even if that primary starts meanwhile. A refund was rejected: other requests are shed before it.

**Elsewhere.** On the HTTP port, a denied call took the table's share of the gateway and counted as its cost.

**Cost.** With TLS, one map lookup replaces the lookup of the primary.

**Test.** `TestDeniedWriteUsesNoQuota`.
