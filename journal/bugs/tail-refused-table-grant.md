# `subscription tail` refused the grant `worker:TABLE`

**Found by** an independent test of the change feed.

**Cause.** It looked the subscription up with `ListTables`, which needs a grant on all tables.

**Fix.** It reads the routing, which has each table's settings. `subscription list` does so after a denial.

**Cost.** The routing can lag, so `tail` takes 3 s to report a subscription that does not exist.

**Test.** `TestConsumerNeedsOnlyTheGrantOfItsTable`.
