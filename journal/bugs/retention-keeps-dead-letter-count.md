# Retention deleted dead letters without lowering their count

**Found by** two independent tests, from reading the code.

**Cause.** Retention deletes 64 dead letters in each log entry, and changed the control record only in the last one. If a new dead letter or a longer retention
interrupted that, `Describe` kept counting the deleted ones.

**Fix.** Each slice stores the remaining count, which costs one more row.

**Test.** `TestRetentionCountsRemainingDeadLettersAfterEachSlice` fails without the fix.
