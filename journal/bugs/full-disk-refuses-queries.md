# Full disks refused read-only calls

**Found by** an independent test of calls. On full disks, a get succeeded, and 5 of 5 calls with `read_only` failed with `resource_exhausted`.

**Cause.** Each call was admitted like a write. A resent one also logged its result. A `Run` function's step was refused before it was known whether it changes anything.

**Fix.** A read-only call needs only that the entries before it commit (`CheckBarrierCapacity`), and logs no result: no attempt of it can change anything. So a backlog of writes
sheds no query either. A `Run` function's step is refused at its commit, like a call.

**Cost.** The first activation of a term still logs about 100 bytes for its numbers. A query waits behind its workflow's stored messages, which wait for space.

**Tests.** `TestQueryIsAnsweredOnFullDiskAndStoresNothing` and `TestFullDiskRefusesOnlyResidentStepThatChanges`.
