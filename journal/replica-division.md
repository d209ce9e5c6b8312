# Dividing the replica

## Problem

`replica` had 142 methods and `Primary` 118, in files that were small only because of a line limit. Any method could change any field: a replica's role followed from
nine of them, and six files wrote the progress record. Five places interpreted entry kinds. Splits and a change feed would have added to each.

## Decision

| Package or type | Owns |
|---|---|
| `entrylog` | The log's index and cache, the one switch over entry kinds, the replay of the WAL, the holds |
| `transfer.Data` | The progress record and every write to the store. `Damage`, `Source`, `Scrubber` and the fetcher are its parts. It reaches the replica through nine methods |
| `replica` | The promise, the commit index and the role. `secondary`, `fetch`, `historyGuard`, `restartState`, `responder` and `backfill` have their own state |
| `Primary` | The term. Each `follower` runs its own replication, beside `memberSet`, `confirmation` and `primaryReader` |

The role is an enum with a table of successors. Copying is no role, because a quarantined replica can be copying too.

## Checks

The digest of all messages of 300 seeds was compared before and after each of the three steps, and was equal each time. That comparison made it safe to do the steps with scripts,
and to run a script again on a tree that had changed, instead of merging its result.

A loop of one write and one read confirmation on three hosts, without sockets or disks, makes 6 allocations before and after. Its best
time of 1,000 samples rose from 1.43 to 1.62 µs. Validating and applying a write without the general decoder brought that to 1.53 µs; the rest is 30 ns for each replica.
Those runs include the checks for a gap, and shared the machine with other load.

A second loop, without allocations, did not repeat that difference: 834 ns before and 819 ns after, at best. It did count 4% more instructions under callgrind (561 and 584 million), spread over
many calls between packages. A tenth of all went into sorting three indexes, so `quorum` now takes their median directly: 527 million, and 727 ns.

## One replay

The recovery and the reader of a quarantined store each replayed the WAL. They are not the same problem: the reader also bridges gaps. It now runs `entrylog.Replayer` on each section
between two gaps, and only joins the logs. On 20,000 random logs for each loss rate, no result was a state that the replica never had:

| Lost records | 0 | 0.5% | 2% | 10% | 30% |
|---|---|---|---|---|---|
| Mean last index, before | 18.46 | 18.25 | 17.68 | 15.10 | 11.61 |
| After | 18.46 | 18.35 | 18.07 | 16.01 | 11.51 |

## What did not follow the proposal

- `transfer` was to hold only copies, repairs and scrubs. All three change the progress record, so it had to own that, and with it the application of entries.
- The parts of `replica` and `Primary` keep a pointer to their owner. Interfaces there would put indirect calls on the request path, and hide nothing within one package.
- Decoding a configuration with every other kind would have tripled that work in a failover, so `Decode` only reports that an entry starts a term.
