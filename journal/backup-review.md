# A second reading of backups and table settings

## Problem

Extent entries, log holds, cut marks and table settings change the replicated log, and the simulator ran none of them. Four cases around a
restore could also give a wrong or useless result without an error.

## What the simulator checks

The jobs use goroutines and an object store, so the simulator makes their calls on the primaries itself, on superseded ones too.

| Rule | Check | Mutants, and the first seed that detects each |
|---|---|---|
| A cut keeps each message whole | In the committed logs, the epoch never falls from a message's step to its receipt and to its removal. That covers all epochs, and needs no restore. | 3: seeds 5, 0, 5 |
| Chunks and log are the state at the mark | The digest of the backup equals that of the replicas at that index, where a mark has committed. | 2: seeds 2, 13 |
| An extent means the same on a replica that copies or repairs | The existing checks of entries and digests. | 3: seeds 1, 10, 1 |
| A hold survives checkpoints and restarts | No log base passes it without the retention limit, a full disk or damage. | 2: seeds 0, 5 |
| A table serves nothing during its restore | Requests to every node. | 1: seed 1 |
| A paused primary consumes nothing | None of its entries deletes a message, a timer or an effect. | 2: seeds 9, 9 |
| Settings that are reported as complete are in force | Each partition has committed under them. Their revision never falls in a log. | 2: seeds 4, 69 |

Damage and copies mostly aim at the default table, so it gets extents too, in keys that no client reads.

The simulator found no defect of the product in about 15,000 runs, half of them with a focus on these faults. The checks themselves had three: a canary's payload
was taken for that of an earlier message, a node may release a held log for a moment after its disk has space again, and an extent that a rollback
has lost needs no suffix file, because the backup has its rows.

## A defect that only reading found

A rebuilt manager takes each table from the first node that reports, and replaces it by any higher revision. It also accepted changes at that
time, and gave them a revision above all earlier ones. If the first node had been down during a pause, setting a quota or the replica count therefore resumed
the workflows for good. A removed `default_ttl` would have returned in the same way. `TestChangeDuringRebuildRevertsNoSetting` reproduces it.
The simulator has the check, but 1,500 seeds with a focus on settings and rebuilds did not produce that order.

Merging the settings by their own revision would not have covered a change of one setting, which copies the others. So changes are refused
as unavailable until the rebuild has its inventories and the store list, which holds the tables.

## The four cases

| Case | Options | Choice |
|---|---|---|
| `--json` printed versions above 2^53 as numbers. jq rounds them, so `--if-version` gets another version. | Strings for all 64-bit fields, as protobuf JSON has, would break every script that compares a count. Strings for all versions would break typed readers that work today. | A string only where a float64 could round. Counters have the same problem and get the same rule. A typed reader then fails with an error. |
| Retention deleted the backup that a restore was reading. The restore failed, and could never be resumed. | A lease needs the clocks of two clusters. A pin without an end keeps purged data for ever after an abandoned restore. | A pin in the repository, which delays the expiry by at most 7 days of the original's age. |
| Two copies of a cluster's disks alternated in one sequence of backups, so the newest backup held the data of either. | No identifier differs between copies. But a table knows the last sequence that it assigned. | A higher one in the repository fails the job. `--full` takes the URL over, as after a rollback of all disks. |
| An incremental backup inherited a missing object, and reported success for up to 30 days. | Reading every object costs a full verification. A request for each costs thousands. | One listing for each partition. If an object is missing, the partition is uploaded again. |

`CreateTable` also accepted any `origin.version_epoch`. From 32,768 on, versions would have had bit 63, which marks a stored item as expiring. It is refused now.

## Left undone

- A backup that expires between the start of a restore and its pin still fails that restore, with the name of the missing object.
- The pin of an abandoned restore is never deleted. It has 21 bytes.
- Of two copies, the one that writes first continues, which need not be the original. The other one's schedule raises its warning.
- An inherited object that is damaged, and not missing, is found only by `verify`. The cost of the listings on S3 was not measured.
- A primary that is cut off can still deliver its committed effects after `pause-workflows` has returned. Their idempotency keys do not change.
- A job does not revisit a partition that it has completed. If a forced recovery then costs it entries, their rows are lost like any other write, although the backup has them.
