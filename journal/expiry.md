# Time to live

## Problem

Replicas must agree on what has expired, a read's verdict must survive a failover, and a wrong clock must delete nothing.
A delete for each item would double the writes of a load in which everything expires.

## Options

| Option | Verdict |
|---|---|
| Each replica compares with its clock | A new primary with a slower clock returns an expired item, and scrubs report divergence |
| An index by expiry time, and a delete for each item | Three more rows for each put |
| A time in every log entry | Loads without expiry pay for it, and reads of an idle partition still need an entry |
| A logged bound, only when something is due | Chosen. It is a lazy delete of many items, so a replica needs no clock |

A bound has a version beside its time. With a time alone, one accepted wrong time of next year would delete every item
written until then, even after its correction. The bounds are in the progress record, which the engine already commits with each
batch; a row would need a read before every merge. Copies omit covered rows, so a new replica starts without bounds.

The run format had reserved a row kind for the expiry time. It went into the item's value instead, behind the version's top bit,
so batches, caches, copies and backups carry it unchanged. An item that never expires has the same bytes as before.

A read that meets a due item reads again after the entry. Omitting the item would be wrong if an uncommitted put has renewed it.

Each extent stores eight quantiles of its expiry times, and its highest version. Without the version, an extent that is due but
not covered would be merged endlessly.

`accept-time` lets an operator accept a wrong time, and a majority of clocks can be wrong together. So a step forward counts for expiry
only after an hour. The cost: an outage of the whole cluster looks like such a step, and delays expiry by about 70 minutes.

Workflow retention scans the listing, which has the time of each end. A timer for each workflow would add a write to every
completion, and would not apply a new setting to old workflows.

## Steady state

Three nodes with 2 cores and 256 MiB each, and 64 partitions, on an otherwise idle 8-core AMD EPYC virtual machine with one disk:

```sh
keelson bench -w expiring --ttl 2m --keys 2400000 --rate 30000 -d 12m --interval 1m
```

Half of the operations are puts of 300 bytes. This is one run, of a build shortly before commit `5b2066b`, without an error or a wrong answer.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Runs of one node, MiB | 308 | 632 | 794 | 776 | 801 | 809 | 769 | 778 | 818 | 756 | 773 | 752 |
| Read p99, ms | 6.9 | 6.7 | 6.6 | 6.8 | 6.7 | 7.8 | 8.4 | 7.2 | 6.9 | 6.6 | 9.0 | 7.4 |
| Write p99, ms | 7.1 | 7.5 | 7.6 | 8.0 | 7.9 | 9.3 | 10.1 | 8.9 | 8.3 | 7.6 | 11.5 | 8.6 |

That node committed 4.5 GB, and its flushes and merges wrote 2.8 bytes for each. After the load had stopped, each node's runs shrank to 24 MiB
within 160 s, of which 120 are the time to live, without any client.

A second run, of 7 minutes at `c32315a`, levelled off at the same size. The host withheld CPU time in its first five minutes, and the write p99
of each 30 s was 10 to 22 ms, apart from an [erasure pass](purge.md#bytes-on-disk).

## Loads without expiry

A read tests one bit of each item. Each commit alternated with its parent on the same machine, with one core a node. Peaks are of 10 s.

| | Before `7b16025` | With expiry | Before `5b2066b` | With purges |
|---|---|---|---|---|
| `kv`, peak, 1,000 ops/s | 130, 129, 137 | 132, 135, 128 | 135, 131, 121 | 141, 139, 125 |
| `tracking` with 128 MiB, the same | 46, 42, 58 | 51, 44, 48 | 62, 42, 49 | 48, 50, 39 |
| `tracking`, CPU seconds for the preload and 20 s at 25,000 ops/s | 73.3, 75.7, 74.2 | 75.5, 76.7, 73.1 | 74.7, 77.0, 75.9 | 78.9, 73.9, 82.4 |

No difference exceeds the spread, but the medians of the last row rose by 2% and 4%, so a loss of that size is not excluded.
In one profile of that load, the functions of expiry and purges had 0.3% of the samples.

## Failures

- The reader of quarantined stores ignored expiry entries in the log's tail, so it showed expired items.
- The simulator's store model was wrong twice: a repair replays puts that a bound already covers, and a rebuild loses the bounds
  with the progress record. Both were reported as violations.
