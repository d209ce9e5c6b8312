# A resent `DropTable` dropped a later table

**Found by** a reading of the manual's limits, and shown by an independent test of access control.

**Symptom.** A proxy resent a drop without `tableId` after the table had been created again. The new table and its items were gone.

**Cause.** A node cannot tell a resent HTTP request from a new one, and looked the name up again.

**Fix.** The HTTP port refuses a drop without `tableId`, as it refuses an increment without a request ID. The manual of 0.5.0 already said to set it. The Go client and the CLI set it themselves.

**Not changed.** The other admin requests with that field. `ForceRecover` and `DiscardLostRanges` act only on a partition that has lost its quorum or its data, and the rest change settings or placement.
Requiring it there would break most HTTP programs that change a setting.

**Cost.** One `ListTables` for a caller that lacks the ID.

**Test.** `TestDropTableRequiresTableID` fails without the fix.
