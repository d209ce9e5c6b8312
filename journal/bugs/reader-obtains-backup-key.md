# A reader obtained a backup's encryption key

**Found by** an independent test of the roles.

**How it showed.** All nodes crashed while only the primary had the first log entry of an encrypted backup. It saved the
entry as a suffix, and `GetSuffix` returned the 32-byte key to a `reader` token.

**Cause.** Two mistakes met. A reader had every admin method whose name starts with Get, List or Describe, less two
exceptions, so each new method was open by default. And a suffix showed internal records as stored.

**Fix.** A reader has a list of methods: the seven that the dashboard calls, as the manual says. A suffix omits the value
of the backup control record for every role, because an admin's output ends up in tickets and logs.

**Elsewhere.** The audit log clears each request's `location`. Quarantine listings have no values, and backups and scans
omit the record.

**Cost.** `backup status`, `manager list`, `quarantine list` and the `suffix` commands need `admin`.

**Tests.** `TestRolesBelowAdminHaveOnlyDashboardMethods` walks the schema, so it sees new methods.
`TestDescribedMutationOmitsBackupKey`.
