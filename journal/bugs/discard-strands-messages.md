# A discard of a control record stranded messages, revived cancelled workflows and stopped residents

Independent tests suggested these cases. Unit tests reproduced each one.

| After `discard-lost` | Cause |
|---|---|
| Intact messages and timers neither ran nor became dead letters. The next `Send` overwrote the first message | The control record counts them, and a missing one means none |
| A cancelled workflow accepted messages again | Its status was in that record |
| A resident did not run until its next step | So was its residency |
| `workflow list` showed workflows that `describe` did not find, and a dead letter count never reached 0 | Nothing removed index entries or corrected counts |
| The effects of a discarded outbox were overwritten | Only a new primary searched for them |

**Fix.** The discard's own entry rewrites the control records of the workflows at the bounds of its ranges, of those in memory, and of the residents that a
connected worker lists. A workflow in memory keeps its record. Otherwise the listing gives the status, and the messages become dead letters. The workflow's next worker tells
whether it is resident. A scan with a stored cursor then deletes the obsolete entries of the listing and the schedule.

| Rejected | Why |
|---|---|
| Run the remaining messages | Dead letters have the same keys, and only the lost record told them apart |
| Repair in the background | A `Send` can come first |
| Reuse the scan that rebuilds the schedule | It reads the whole partition, and restarts each retention |

**Cost.** A discard first reads the messages of up to two workflow IDs for each range. The control record has a new field, which earlier releases ignore. At cluster version 1 the obsolete entries stay.
A listed resident whose records are all gone returns at the discard only if a worker is connected to the primary, and otherwise when a worker next connects.

**Tests.** Those of `discard_repair_test.go` fail without the fix, except `TestDiscardMakesNoOtherWorkflowResident`. One run on three processes with flipped bits gave four dead
letters and no stale entry, also with `--keep-items-of`.
