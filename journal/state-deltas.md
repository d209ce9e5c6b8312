# A state as a base and a delta

**Undone before the release.** The base [kept every value that a step had deleted or replaced](bugs/state-delta-kept-deleted-values.md), on the disks and in all later backups.
Any delta keeps old values, so states are stored whole again. The code is in `ba33afe1`, and the rest of this file describes it.

## The problem

A step of `shipment-steps` changes one counter in 2.2 KB of JSON. Three replicas logged, flushed and merged the whole state: 9.5 KB of WAL,
8.0 KB into memtables, 3.5 KB flushed and 7.7 KB merged for each step. Flushes and merges alone were 23% of the nodes' CPU time.

## The design

The state record is the *base*. A second record holds the edits from the base to the current state, and a step replaces only that one until it exceeds a quarter of the state.
The primary computes the edits, so the worker protocol and the SDKs are unchanged. States below 768 bytes have no delta.

| Option | Why not |
|---|---|
| A chain of deltas, or a merge operator in the engine | A cold read would need every run that has a link |
| The delta in the log only | A secondary would have to read the base from its disk to apply it |
| The delta under the base's kind | A run's filter has each key up to its kind, so a read of the base would read every run with a delta |
| The delta in the control record | One read fewer for workflows with timers. But a discard that loses the control record keeps the state today, and could not then |
| Edits from the worker | Saves receiving 2 KB and a comparison of 0.3 µs, and changes three SDKs |

A discard that covers the key of the delta deletes a large base too, because that may be an earlier state. The two keys are adjacent.

The first encoder searched 512 bytes around each mismatch, without a bound on the total. A changed counter took 1.5 µs, but an unrelated state 16 µs at 2.3 KB and 3.5 ms at 285 KB.
With the common suffix first, and a search budget of the state's length, they take 0.3, 3.1 and 117 µs (`BenchmarkDelta`).
