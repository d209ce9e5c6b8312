# Frequent `UpdateTable` calls stalled failovers and table creations

**Suggested by** an independent test, for the creation. Unit tests with commits of one second reproduced it, and showed the failover too.

**Cause.** Each change of a table barred its partitions from reconciliation until its commit, so that no command carried an uncommitted revision. With overlapping changes, that
never ended. Each change also alters the store list, and a list was superseded after 0.5 s even if it had not been committed, and so never sent. A new table waits for a confirmed list.

**Fix.** Commands carry the latest committed revision, and a change bars nothing. A revision that a manager rebuild adopts from replicas still does, because the committed one
would undo it. Only a committed list is superseded.

**Cost.** A failover during a change can be followed by a second reconfiguration for the settings.

**Tests.** `TestFrequentUpdatesDelayNoFailover` and `TestFrequentUpdatesDelayNoTableCreation` failed without their parts of the fix. The second passed at first, when the test committed all
proposals together each second.
