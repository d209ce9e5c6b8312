# A step that read continuously expiring items never committed

**Found by** an independent test of commit 130af3e, which caused it. One item expired every 100 ms, and a handler that scanned them took 150 ms.
As a message it ran without end, and blocked its workflow.

**Cause.** A step had to be valid at the time of its commit, and some item was always due by then.

**Fix.** A step without changes or conditions takes effect at the time of its reads. It runs again only if a later read could have seen
something that followed the expiry of an earlier one: an expiry entry, or a write to an item that it reads.

The first version counted a write to any item of the key. An independent test of it blocked a workflow with puts that the handler never reads.

**Steps with changes.**

| Option | Result |
|---|---|
| The third run takes effect at the time of its reads (bfeff1b) | Removed. An independent test showed a step that saw a lease, and incremented a total that a client had written after the lease's end |
| The same, unless the step's keys were read or written since that expiry | Every read needs tracking, and a client that polls the total starves the step |
| Hold back the expiry until the step ends | Blocks the key's other operations for a handler's duration |
| The third run reads at a later time, and its commit waits for that time (chosen) | The reads are exact at the commit, and no other operation waits |

A handler's reads have no effect before its commit, so it may miss an item that is about to expire. A write that renews the item meanwhile is an ordinary conflict.

The first version required the commit to fall between two expiry times. On real processes, a handler of 150 ms then committed in 0.5 to 0.7 s at up to 1,000 expiries a second, but
took 0.5 s to more than 5 s at 5,000, because the timer is less precise than that. The step now keeps its planned time for 10 ms, if no write to its key and no expiry entry has come between.
No other operation can tell that from a commit that takes 10 ms longer. The call now takes 0.5 s at each of these rates.

**Cost.** Such a step runs three times, and then waits for up to a quarter of its duration.

**Tests.** `TestStepCommitsAlthoughItemsExpireDuringEveryRun`, `TestWaitingStepRunsAgainIfItsReadsBecomeInvalid`, `TestLateTimerCommitsStepOnlyIfNothingFollowedTheExpiry`,
`TestStepWithoutChangesRunsAgainOnlyIfItsReadsDisagree`, `TestStepWithoutChangesIgnoresWritesOfItemsThatItDoesNotRead`.
