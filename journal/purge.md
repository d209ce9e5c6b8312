# Purge and erasure

## Problem

After a customer's items and workflow had been deleted, a repeated request ID still returned the stored reply with the
customer's name. Deleted bytes also stayed in cold runs, which no merge may ever reach, and in recycled WAL files.

## A repeated request ID

| Option | Verdict |
|---|---|
| Delete the record | The retry executes again, and can write the erased data back |
| Answer `failed_precondition` | That code promises that nothing was applied |
| Answer `unavailable` | The client retries until the record is gone, and then the call executes again |
| Keep the record, and answer `already_exists` if its reply had data | Chosen |

Per-sender sequence numbers stay for the same reason: a sender repeats a transfer whose acknowledgement was lost, and would store
the erased message again.

## Bytes on disk

| Option | Verdict |
|---|---|
| Leave them to merges | No bound in a cold partition |
| An encryption key for each partition key | Every read pays, and the keys need erasure themselves |
| Rewrite the files at each purge | Up to a few GB for each call |
| One pass after a delay | Chosen. The purges of an hour share the rewrites |

A pass rewrites each file whose key range includes the key. It does not ask the filters, and punching holes was not tried.
The tests search every file of every node for a marker.

In one run of [the expiring load](expiry.md#steady-state), 300 keys were purged with `--erasure-delay 30s`. The sampled node, with 770 MiB of runs,
was done 78 s later. Meanwhile the write p99 of 30 s rose from 13 to 32 ms, and that of reads stayed at 11 ms.

## Failures

- A write after an uncommitted purge read the old rows: the primary's overlay had no range deletions.
- A shared file kept purged bytes for as long as another partition in it was being copied. The engine's model test found that.
- The search of the files missed a mutant that never retires the WAL. The WAL now has its own test.
- Many purges in a row took quadratic time. The first 4,000 took 10.6 to 13.8 s with 32 callers, and one of three runs then overloaded
  the node. Commit `c32315a` gathers their range deletions and searches ranges by bisection; the two gains were not measured apart.
  Then they took 0.8 to 1.0 s. The sixth 4,000 still take twice as long as the first.
