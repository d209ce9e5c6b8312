# Two tables shared the idempotency key of a business key

**Found by** an independent test of the workflows. Two tables had a workflow with one type and ID, and both charged with one business key. The
documented sink billed 500 cents and dropped the other 700.

**Cause.** The key was a hash of the workflow's type and ID, the sink and the business key. Without the table it survives a restore under another name.

| Option | Verdict |
|---|---|
| Hash the table for all effects | A charge that a caller repeats across the upgrade gets a second key, and is billed twice |
| Hash the original ID of new tables | A table that is lost, created again and refilled by its callers would bill everything again |
| Hash the name with which a new table was created | Chosen |

**Fix.** From cluster version 4 on, the manager stores that name in the table's settings, which backups and manager rebuilds keep. `default` gets none,
so a cluster with one table has the same keys in every release.

**What remains.** The tables of earlier releases still share their keys. Sinks have recorded those, and Keelson keeps no list of the business keys that were used,
so it cannot tell a repetition, which needs the old key, from a first use.

Refusing business keys in a second table without a scope was considered later, and not built. It would park the workflows of two upgraded tables whose IDs never overlap,
and their only remedy, a scope, gives each used business key a second idempotency key.

**Tests.** `TestBusinessKeyAppliesWithinOneTable`. What remains is now an assumption. The status names such tables, and `table set` gives one a scope
(`TestOldTablesShareBusinessKeysUntilOneGetsScope`).
