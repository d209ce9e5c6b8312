# A step within every documented limit ended each primary in turn

An independent test of the limits sent one message whose step put 4.15 MB of items, emitted 4.16 MB of effects and completed a workflow with an ID of 1 KiB,
a state of 1 MB and 1,000 timers, in a table with a subscription. The WAL panicked on a record of 16.9 MB. The message was stored, so every next primary ran it: 37 exits in 30 s.

**Cause.** The limits applied to what the worker sends. Nothing bounded what the node adds: the unchanged state, the ID in each key, the deletes of timers, metadata,
the history record and the feed's copy of the items.

**Fix.** `commitStep` measures the part of the entry that changes nothing lasting in memory, adds an upper bound of the rest, and fails the step above `partition.MaxBatchBytes`.
A message then parks its own workflow. The checking build asserts the bound for each step, and `Propose` asserts the limit, so tests without a WAL see it too.

| Rejected | Why |
|---|---|
| A larger WAL record | A new format, and 20 MB would still be a sum that the next feature breaks |
| A bound from the result alone | It would have to assume the worst for timers and history, and refuse steps that commit today |

**The other proposals.**

| Proposal | Largest size, by reading |
|---|---|
| A write, with the feed's copy | 9.5 MB |
| A transfer | 2 MiB of messages |
| A cancellation, or the end of a `Run` function | 5.2 MB of deletes |
| A purge, and the slices of scans | They stop at 4 MiB or less, plus one record |
| The copies of a split's staging | They go into a second entry, with about half of the first at most |
| The discard of a lost range | **Unbounded:** it wrote every live workflow of the range again. 8,000 residents with long IDs made 19 MB. From 15 MiB on, a workflow that only memory holds is now lost with its range, as after a failover |

The data plane's other panics assert decoded records with a verified checksum, the rows that an event has named, or the replication protocol.
600 seeds of random requests and worker batches, with values at and beyond the limits and every read a miss, reached none.

**Cost.** One sum for each step, which is within the 10% noise of `BenchmarkSteps`. The bound counts 2 KiB for the stored error of each effect's outbox, so an entry of 13.6 MiB with 1,000 effects can be refused.

**Tests.** `TestOversizedEntryParksOnlyItsWorkflow` and `TestDiscardOfManyLiveWorkflowsFitsOneEntry` panic without the fix. `TestRandomInputCausesNoPanicAndKeepsWorkflowsReadable` has 12 of the seeds.
