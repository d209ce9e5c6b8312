# A reader stored 600 MiB in the manager's state

An independent test of access control found it. The dashboard's credential sent `GetPartitionMap` 4,096 times with a session, and each later start of a member needed over 2 GiB.

**Cause.** The manager stored the result of any call with a session, and trusted clients to send none with a read. Only the number of records was bounded. Such records also evicted those that keep an admin's repeated call from running twice.

**Fix.** The manager ignores the session of a read-only method. The stored results have at most 32 MiB, which also shrinks a state that has grown already. An attempt whose record is evicted gets an unknown outcome, as before.

**Tests.** `TestReadOnlyCallWithSessionStoresNothing`, `TestCallRecordsAreBoundedInBytes`.
