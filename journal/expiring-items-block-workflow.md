# A step that read continuously expiring items never committed

**Found by** an independent test of commit 130af3e, which caused it. One item expired every 100 ms, and a handler that scanned them took 150 ms.
As a message it ran without end, and blocked its workflow.

**Cause.** A step had to be valid at the time of its commit, and some item was always due by then.

**Fix.** A step without changes or conditions takes effect at the time of its reads. It runs again only if a later read could have seen
something that followed the expiry of an earlier one: an expiry entry, or a write to an item that it reads.

The first version counted a write to any item of the key. An independent test of it blocked a workflow with puts that the handler never reads.

**Still open for steps with changes.** Commit bfeff1b let the third run take effect at the time of its reads. The same test showed that this is
not linearizable: a step saw a lease, and incremented a total that a client had written after the lease's end. It is removed, because a
wait is better than a wrong answer. A correct form must also know of every read and write of the step's own keys since that expiry.
`TestStepCommitsAlthoughItemsExpireDuringEveryRun` is expected to fail.

**Tests.** `TestStepWithoutChangesRunsAgainOnlyIfItsReadsDisagree`, `TestStepWithoutChangesIgnoresWritesOfItemsThatItDoesNotRead`.
