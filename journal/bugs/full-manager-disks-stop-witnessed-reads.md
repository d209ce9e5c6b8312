# Full disks of the manager stop the reads beside a dead voter

**Open.** **Found by** an independent test of the witness. Three machines each ran a node and a manager member on one file system, which another program kept full.
One node crashed. The failover succeeded, and 2 s later every get failed until space was freed. `keelson status` timed out and named no disk.
Before the witness, the gets continued. They also continue if the members have their own disks.

**Cause.** A witnessed read takes a Raft entry even if it raises no mark. A member has no ballast, so hundreds of commits a second use up the rest of its WAL's allocation.

Neither option was built.

| Option | What it needs |
|---|---|
| Answer a request without new marks after a round of Raft heartbeats | A proof that such a round, which leaves no trace on a disk, is as good as a commit beside a cloned or restored member. The answer must also wait for the commit of an activation, but not for the periodic commands, which a full disk blocks |
| Reserve a whole cycle of segments for each member | At least 32 MiB, and more with a large state. The WAL does not reuse a segment that was ballast, and a preallocated spare would cost a commit of the file system's journal in each sync of its first use |

**Test.** `TestReadWithoutLastVoterNeedsNoSpaceOfManager` is expected to fail. It models the first option; the second needs a test with a finite disk.
