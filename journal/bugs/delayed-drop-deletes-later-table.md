# A delayed `DropTable` deleted a later table with its name

**Suggested by** an independent test, and reproduced on real processes in 3 of 3 runs.

**Symptom.** A node is paused, and a `DropTable` through it times out. A second call through another node reports that the table does not exist. The caller creates
the table, the node resumes, and the new table is dropped. `UpdateTable` and `SetReplicas` could likewise give a later table a TTL or one replica.

**Cause.** The manager [deduplicates](../table-drop.md) only calls of which it has seen an attempt, and only until a rebuild or 4,096 further calls.
Only the command line's drop named the table's ID.

**Fix.** All three requests have `table_id`. The Go client, and so the HTTP port and the command line, fills it from `ListTables` before the first attempt. If the table is absent
or the listing is denied, the call names an ID that no table has, so that it gets the same error and audit record as before. The routing cache would save a round trip, but can be outdated.

A request that reaches the HTTP port late, or twice, is a new call there. Only its sender can bind it, with `tableId`. Requiring that field would break every documented caller.
A leader of 0.3.0 checks the ID only for a drop.

**Cost.** One more admin call for each change. The scenario above kept the table in 3 of 3 runs.

**Tests.** `TestChangeOfTableNamesTableID`, `TestDropIsNotSentWithoutTableID` and `TestDelayedChangeSparesLaterTableWithItsName` failed without the fix.
