# Each table that a node had ever served kept 2 KB

**Found by** the review of the tables' shares (table-fairness.md).

**Cause.** Nothing removed a table's share. The event loop also visits every share 40 times a second, so creating and dropping tables
cost processor time without a bound as well.

**Fix.** The node counts each table's primaries. A share goes when it has no primary, no queued request and no debt of its quota, and its
pressure has decayed, which takes under a minute.

Removing it at the drop would miss a table whose replicas have moved away, and a late replicated write would create it again. Idleness
alone is not enough, because the share holds the name and the quota by which a primary's requests are authorized and limited.

**Test.** `TestIdleTableWithoutPrimaryLosesItsShare`, which fails without the removal. The set-up of the older tests of shares now counts a
primary for each table that it registers, as a node does.
