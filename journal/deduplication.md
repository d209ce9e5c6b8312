# Deduplication by issue time

## Problem

Every write must execute at most once, blind puts too, across failover and copy. At 4.5 writes/s a partition and 10,000
clients, "one record per session" is one record per write anyway. Records must expire, and a retry that outlives its
record must not execute again. Safety may not depend on a clock.

## Options considered (on paper)

| Option | Why not |
|---|---|
| Register a session in each partition before use | One more replication round for nearly every write, since a client rarely returns to a partition soon. |
| Expire by log index; the client presents an index that it saw before its first attempt | A client's first write to a partition has no such index, so its retry would always be "unknown". That is the common case in a failover. |
| One overwritten record per client slot, as in NFSv4.1 | Coalesces in the row cache, but needs a scan and single deletes to expire, and a delayed abandoned request can overwrite a newer record unless slots are retired. |
| Blocks of records keyed by index | Fewer Pebble keys, but block boundaries would differ between replicas, which breaks chunked copies and scrubbing. |
| Key the record by the client's own issue time (chosen) | See below. |

## Design

The client stamps an operation once and repeats the stamp in every attempt. The record's key starts with the stamp. The
partition has a replicated horizon: records below it are removed with one range deletion a minute, and requests below it
are refused. Whatever the clocks do, an attempt is either refused or finds the record of any earlier attempt. A client
whose clock is more than 30 s off is told the partition time on a first attempt, and corrects its offset.

A first attempt needs no lookup. It is delivered at most once, so only one of its own retries can have overtaken it. The
partition stores the highest stamp of any logged retry, and a first attempt above that bound skips the read. In steady
state a blind write therefore reads nothing, and its record is a sequential insertion.

## A wrong guess: sequential keys are not cheap

The records were expected to cost little because they are appended in order. Pebble's cost is per key, and each record passes
through a memtable, a flush and several compactions on three replicas. In `kv-write`, where the row cache absorbs most item writes,
that was over a third of the CPU time. The store now merges the records of 65 ms of issue time into one Pebble key and unpacks them
on a read, so the logical keys, and with them copies and scrubs, are unchanged. A write's CPU time fell from 38 to 28 µs.
