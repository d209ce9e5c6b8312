# A step's history is one expiring row in its own log entry

## The problem

Nothing told why a shipment was billed. `describe` showed the present state, and a step could see neither its sender nor the idempotency keys
of its effects. An application's own history, written as items, missed the one handler that was not wrapped.

## Options

Only the last option was built.

| Option | Why not |
|---|---|
| Records of the change feed | They are ordered by partition for a consumer, and are deleted when it has acknowledged them |
| Items under reserved sort keys | Scans, exports, the feed and the steps' read sets would see them |
| A row for each step, with an index by time and a job that deletes | Two more rows and two deletes for each step, and a rule for splits |
| A key with the step number | `Delete` restarts the numbers, so a step would overwrite an earlier one, or first read the last |
| **A row under the workflow's key and the entry's version, with the header of an item** | |

The store already drops items by their header's expiry time, through the horizon and the merges. One condition extends that to the new kind.
Purges, backups and splits handle any row under a partition key. The kind sorts after the state, so a long history does not separate a workflow's
control record from its state on disk.

A read omits a record that is due, and logs no expiry entry, unlike the read of an item. A record can therefore return if the clocks are corrected
backwards before the horizon has covered it. No condition depends on its absence.

The stored form is the API's message. A separate one would save 16 bytes for each key, and cost a conversion.

## What went wrong

The default retention was first added only in `CreateTable`. The table `default` is created on another path, so `keelson dev` recorded nothing.
The simulator's oracle passed 200 seeds in that state, because it skips a table that does not record. A test with real processes found it, and four
mutants now show that the oracle runs.

## Cost

The goal was at most 15% of a step's CPU time. Without a retention, a step only tests one field of the settings.

These are the nodes' CPU times in µs, on a quiet machine, as the median and the range of six runs. `scale shipment-steps` had 100,000 workflows
and 128 MiB a node, and ran with and without `--no-history` at the same time on separate cores. The other rows are from `stepcost`, which ran beside them.

| Operation | Without history | With history | Change |
|---|---|---|---|
| `shipment-steps` | 279 (231 to 317) | 280 (241 to 325) | pairs: -9, +2, +4, +5, +6 and +9% |
| A trivial step | 31 (27 to 35) | 32 (27 to 38) | pairs: -18, -1, +1, +12, +13 and +24% |
| A step with an effect | 64 (59 to 72) | 67 (60 to 77) | +5% |
| A request to a sink: two steps | 177 (150 to 219) | 227 (185 to 302) | **+28%** |
| An effect, a timer and a `Send`: two steps | 215 (192 to 226) | 182 (168 to 187) | -15% |

History cannot make the last row cheaper. `stepcost` runs the rows in a fixed order on one cluster, so a measurement probably pays for merges of earlier
ones, and the last two rows are uncertain by that much. That was not verified. On a shared machine, the trivial step rose by 11% and the request by 48%
(medians of 12 rounds), and the request by 14 and 17% in two rounds without other kinds. A trivial step writes 110 more bytes to each WAL, 295 instead of 185.
These runs of `stepcost` ended before the first flush. [Later ones](step-cost.md) show 11 to 25% for a trivial step, and less for a request.

## The dashboard

Its panels refresh each second. A list of parked workflows scans the table, so that view loads once. A warning names its table only in its text,
from which the page takes it. In the first screenshot of a phone, a minimum width for applications' values had pushed the replica table out of the screen.

## Listing stuck workflows

`workflow list --stuck` read the control record of every workflow, because a listing entry of format 1 or 2 hides dead letters and looked like a current one.
From cluster version 5 on, a new entry has one more byte, and the list trusts it. Entries of running workflows from earlier versions still cost a read.
