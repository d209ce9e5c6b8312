# The change feed

## Problem

Nothing could feed a search index. `Emit` reached only the changes of workflow steps, not writes, imports or purges, and a consumer needed a revision
number of its own. The feed must lose nothing silently across failovers, splits and a consumer's outage, must not poll idle partitions, and must let a
purge erase a key. The goal for its cost was 40% of a write's CPU time.

## Where the records are

| Option | Verdict |
|---|---|
| The WAL, with holds | One stopped consumer pins every table's log, and a new replica lacks it |
| An outbox for each key | Splits for free, but a blind put needs a read and three more rows |
| An index of items by version | Each write needs the old version. Intermediate values and deletes vanish |
| Own rows, derived when an entry is applied | Fewest logged bytes, but the overlay, the loader, repair, staging and backups must all derive the same rows |
| **Own rows in the write's batch** | **Chosen.** Copies, scrubs and failovers need nothing, and a split needs three rows in its table of owners. The logged bytes double |

Only the last was built.

## Decisions inside it

- **A record names the newest subscription of its term.** The plan was that a subscription without a cursor starts at the oldest stored record. That
  is wrong twice. A new subscription would inherit a backlog that is about to exceed the retention, and fail for it. And after all subscriptions were
  deleted, a new one could get an old put without the delete that followed in between. Writing cursors at the creation would wake every partition.
- **A write has no completion for the feed.** Each attempt takes one barrier, which shows both that the records have committed and that the primary is
  still current. Attempts start 20 ms apart, so a busy partition pays for one barrier and one message in a batch.
- **A consumer without a backlog causes no read.** The primary keeps up to 4 MiB of encoded records until they are acknowledged.
- **An idle partition has nothing.** Once all is acknowledged, one entry deletes the records, the cursors and the marker.
- **A gap is final.** An acknowledgeable gap would let a handler that ignores it continue with a wrong copy.
- **A purge hides at once, and erases in one pass for all pending purges.** The records are in version order, so finding a key's needs a scan of the
  backlog, which can be days long. Only a range deletion makes the store erase bytes, and one for each record would freeze a memtable every 256 records.
  So a slice deletes from its first to its last hidden record, and puts the others back. Trimmed records leave bytes too, so every purge has an erasing
  deletion over the feed's range, also in a table whose subscriptions are gone.
- **A failure halves the batch.** Otherwise a handler that needs over 30 ms for a change would time out on the same 1,024 changes for ever.

## Cost

`keelson dev` with 3 nodes of `GOMAXPROCS=1` and 48 partitions, `keelson bench -w kv-write -d 12s` (512-byte values), and `subscription tail` as the consumer.
The figures are the three nodes' CPU microseconds for a write, in three alternating runs on 5 reserved cores of a shared machine with a load of 70 to 100.

| Load | No subscription | Consumer running | Consumer stopped |
|---|---|---|---|
| Closed loop, trim every 5 s | 30.9, 29.6, 37.7 | 55.1, 55.8, 59.9 (+78, +89, +59%) | 55.2, 58.0, 58.0 |
| Closed loop, trim every 250 ms | 36.0, 31.3, 36.6 | 50.9, 48.1, 51.0 (+41, +54, +39%) | 51.5, 52.8, 49.4 |
| 15,000 writes/s, trim every 250 ms | 85.1, 88.2, 83.0 | 111.5, 111.8, 101.5 (+31, +27, +22%) | |

The goal is met below saturation, and narrowly missed at it. The first two rows are half an hour apart, with other changes of the storage between them, and
the stopped consumer, which never trims, gained too. Two direct pairs of the trim alone gave 74.9 against 61.5, and 60.8 against 63.0. So its own gain is
not established on this machine. It stays because an acknowledged record that is still in the memtable is then neither sorted, compressed nor written.
It needs a list of the memtable's change records, since a range deletion otherwise visits every row.

In the profile, the feed's own code is about 8% of a node. The rest follows the doubled bytes: copies, socket writes and the WAL. Only derived rows would
remove that.

A table without a subscription pays one length check for a write. At 15,000 writes/s, the commits before and after the feed took 93.2, 92.8 and 104.4 µs, and 95.9, 97.3 and 96.9. That is within the noise.

## Wrong guesses

- Change records stay out of the row cache. I expected that a cached range across the own records could then hide them from a split's staging, and added a
  guard. Its mutant survived: the cache holds only ranges of one key's items. The guard is gone.
- The simulator's first violations were its own: half of its worlds had no worker, and its backup family logs extents into a serving table.
- The mutant that erases other keys' records survived 1,500 seeds, because purges rarely met a backlog. With a purge among the family's own faults, seed 1 finds it.

## Not done

A forced recovery can undo writes that were delivered, and reports no gap. An idle partition stores nothing by which a new primary could notice it.
