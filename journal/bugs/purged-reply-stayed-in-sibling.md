# After a split, a purge left the key's replies in the other child

**Found by** an independent test of splits. Six minutes after a purge, with `keelson_erasure_pending` at 0, a run file on each node held a handler's output.

**Cause.** A session record does not name its key, so both children get it. A purge stores its `JobOfSessions` only in the child with the key. The sibling
removed its copy with the routine range deletion, which starts no erasure pass.

**Fix.** The staging gives each child a `JobOfSessions` with the bound 0, and so does a forced recovery from an ancestor. The child's first primary replaces it with the jobs
of a purge, including that for records from a wrong step forward. Release 0.5.0 reads the bound 0 as a job that is due, so it needs no cluster version.

A bound that the parent computes at the start of the staging would miss the sessions of the preparation, which can last minutes. A job for each staged session
would add a mutation to each write, and would not cover the recovery from an ancestor.

**Cost.** One range deletion in each child, 2 to 3 minutes after the split. The split already causes an erasure pass. Children that release 0.5.0 has split get no job.

**Tests.** `TestPurgeAfterSplitErasesRepliesInBothChildren`, `TestDescendantGetsItsShareOfTheAncestor`. The simulator requires the job in both children of every split.
