# Idempotency keys from causes, and dead letters

## Keys

Release 0.1.0 made a key from the partition and the log position of the step. That is unique only while the log never goes
back. test/effects, run against that binary, shows both failures: after all directories are restored, a new charge gets the key
of an undone one, so a ledger drops it; after a forced recovery, a timer that runs again gets a new key and bills twice.

| Option | Result |
|---|---|
| A random key for each effect | Never reused, but a timer that runs again gets a new one. |
| A hash of the workflow, its step count and the payload | Repeats only if the steps run in the same order, and gives a new, equal charge the key of an undone one. |
| A hash of a random cause that is stored with the message or timer (chosen) | Stored work repeats its keys, in any order and at any log position. |

The derivation needs the occurrence among equal *messages* too. Without it, two identical Sends of one step share a cause, and the
receiver's two charges share a key.

A message in an outbox of 0.1.0 has no stored time. Its derived cause takes its version, method and payload instead. Deriving it at
the receiver from the arrival time would give a new key whenever the transfer is repeated after a rollback.

A business key is hashed with the workflow and the sink. Passed on unchanged, `invoice-1` of two shipments would silently drop a
charge. A node of 0.1.0 ignores the field, so the task says whether the node accepts it, and the SDK fails the step otherwise.

The cause of a call and one key cost 0.6 µs and 3 allocations (`BenchmarkKeyOfCall`, AMD EPYC). A step without effects or timers
draws and hashes nothing.

### Simulating a restore

The simulator's oracle treats any lost entry as a violation, and teaching each check about restores would have weakened them all.
Determinism gives a restore for free: a second world replays the seed up to the snapshot, and continues with other random numbers.
All checks stay on in both worlds, and only the ledger crosses over.

## Dead letters

Four places discarded an acknowledged message: the end of a workflow (completion, the return of Run, cancellation) for its inbox
and its delayed messages, a message from another workflow that arrives after the end, `retry --skip-message`, and `cancel --delete`.
Effects are removed only after their delivery.

| Option | Result |
|---|---|
| Copy the messages in the final step | An inbox holds up to 10 GB, and a log entry 16 MiB. |
| Copy them in slices afterwards | A workflow that is deleted and created again meanwhile needs a third state. |
| Leave the inbox in place while the workflow has ended | `cancel --delete` would have to drop or run it. |
| Leave the records in place, and move the start of the live keys (chosen) | Constant cost for the inbox. 0.1.0 would misread it, so it needs cluster version 2. |

The first version of the deletion refused an unknown ID while the row of another ID was still loading. The primary's assertion
stopped the node in the unit test, which misses on every read.
