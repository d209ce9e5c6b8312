# `UpdateTable` returned before its settings applied

**Found by** an independent review of the documents. After the RPC had removed a default TTL, 8 and 10 of the next 100 puts still got it.

**Cause.** The manager answered at the commit, and each partition gets the settings with its next reconfiguration. The manager's page promises that every
admin call has taken effect when it returns. The command line polls `ListTables`, so only direct callers were affected.

**Fix.** The Go client, and so the HTTP port, polls `ListTables` after the commit until every partition has the settings, also if the call changed nothing.
The first fix waited in the manager, and [could apply a call twice](waiting-update-applied-twice.md).

The command line sets `skip_wait` and polls itself: it shows progress and has no timeout.

**Cost.** The call takes one reconfiguration of each partition. Beside a partition without a quorum it times out, and the change continues.

**Test.** `TestUpdateTableWaitsWithReadOnlyCalls` failed without the fix.
