# Results of steps that waited for the disk were in no budget

**Found by** the review of the load budget (load-budget.md). In a unit test, 20 empty calls left 20 MiB of results in the node.

**Cause.** A task is charged for its state and input. Its result can have 8 MiB, and is copied and kept if its commit needs a row that is not
cached. A slow disk therefore let thousands of them accumulate, and a damaged row kept one until the repair.

**Fix.** Such results get a sixteenth of `--memory`. A table takes no more than it leaves free, and at least one result in each shard, so
any result can commit. Beyond that the result is discarded, with no failure of the workflow: a call is shed and its client retries, and
a message runs again. A large result is also discarded when its load fails, or one damaged workflow would keep the limit from its table.
Results up to 1 KiB are not counted. They are about as large as their task, whose number is bounded.

| Alternative | Why not |
|---|---|
| Charge the result to the task's budget | That stops only later tasks. The results of all running ones still arrive |
| Stop reading from the worker | Its pings and other tables' results share the connection |

The first version discarded the result but not its misses, and the next proposal hit the assertion against unloaded rows.

**Cost.** A handler runs again when the disk is behind on large results.

**Tests.** `TestResultsOfCallsThatWaitForLoadsAreBounded` and `TestMessageWhoseResultWasDiscardedRunsAgain`. Both fail without the fix.
The resident size of a real node was not measured for this case.
