# Checking histories

## Problem

Linearizability checking is NP-hard, and a timeout must count as a failure. An hour of faults produces millions of
operations, thousands of them with an unknown outcome. The check also has to cover scans, atomic conditional writes and
real-time order across the keys of a partition.

Reading Porcupine's search showed where it would fail. It tries operations in the order of their start, so it applies a
pending unknown write first, at every step: *u* unknown writes that were never applied cost 2^*u* states for each later
operation. It also keeps a bit set of all operations for each cached state, so memory is quadratic in a key's history.
`TestTimeoutIsViolation` keeps the bad case: 40 unknown increments do not finish.

## Options

| Option | Result |
|---|---|
| One register per item | Cheap, but cannot see a torn atomic write or a scan that is no snapshot. Not built. |
| One model per partition | Covers order across keys, but multiplies concurrency and history length by the number of keys. Not built. |
| A checker of our own that only replays the version order | Linear, but trusts versions completely, and gives neither a picture nor a second opinion. Not built. |
| Apply unknown writes lazily, only when a read needs them | Still exponential for increments, and it needs a nondeterministic model. Not built. |
| Porcupine per partition key, with the search narrowed by facts from the history (chosen) | See below. |

## Design

- **Ranks.** Writes with a known version must be linearized in version order. This checks that versions rise and leaves
  only the reads to search.
- **Markers.** Each write with a condition, delete or increment also puts an item that nothing else touches, as in Jepsen's
  list-append workload. The final scan then shows whether an unknown write was applied, and at which version. 200 such
  unknown increments on one key check in milliseconds. Blind puts and 5% of the writes, plain increments, carry no marker,
  so that single-mutation writes are tested too.
- **Order across keys without a larger model.** Versions are log positions. When any client has received version *v*, every
  write of the partition up to *v* has taken effect, so the checker shortens those writes' intervals to that moment. The
  per-key check then finds a stale read of one key after a newer write of another.
- **Key rotation.** The load moves to a new key after 400 operations, which bounds the quadratic term.
- **Callers per key.** With one pool of closed-loop callers, all of them would soon wait for the one failed partition and
  the others would see no load. Each key has three callers of its own. They start their bursts together, because at
  1,000 operations/s and 1 ms a call, independent callers would almost never overlap.

`BenchmarkHourOfLoad` checks 7.2 million operations, 2% of the writes unknown, in 14 s on 4 cores. The process peaked at
8.4 GiB, so the soak test checks a history every two minutes and keeps a 16-byte digest for each key, which it compares
again at the end.

## Can the checks fail?

Every property has small histories that violate it. `TestLoadDetectsExactlyTheDefectiveStores` runs the real load
against an in-memory store that loses a fifth of its messages: the correct store passes, and each of five defects is
found without a timeout.

## Mistakes

The first run through the HTTP gateway reported "unexpected error: canceled". The gateway was right: connect-go gives
that code to a connection reset on the client's side. The load now treats only codes that came over the wire as part of
the API contract.
