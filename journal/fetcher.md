# One fetcher, and chunks in the run format

## Problem

A copy shipped uncompressed rows in chunks of 128 KiB to 1 MiB, and Pebble wrote them about 8 times. With the run engine
the receiver would still have compressed every row again, and made an extent of every small chunk. Two state machines, a copier and a
repairer, each chose sources and backed off in its own way, and two simulator seeds had failed on their differences.

## What travels

| Option | Verdict |
|---|---|
| Rows | Kept for cluster versions 1 and 2, and for range repairs, which replay mutations on the rows. |
| Whole files | Not built. A file belongs to one source, so a copy could not resume from another. The source would have to postpone merges, and the small runs would travel too. |
| An extent that the source encodes from its snapshot | Chosen. The protocol is unchanged, and the receiver ends with a merged base run. |
| The same, passing untouched base blocks through | Not built: see the profile. |

One node's store of `tracking` data, 200 partitions in 785 runs, 483 MiB on disk and 1,000 MiB of rows, encoded in chunks of 4 MiB on a
shared machine. CPU time of the process, two runs each:

| | Source | Receiver's verification | Sent |
|---|---|---|---|
| Rows (one run) | 4.0 s | | 1,000 MiB |
| Extents, a new buffer for each | 3.6 s, 4.6 s | 0.46 s, 0.48 s | 478 MiB |
| Extents, buffers from a pool | 2.6 s, 2.6 s | 0.48 s, 0.49 s | 478 MiB |

The guess had been that compression would dominate. Zeroing and faulting in fresh buffers did, at 32%. Afterwards compression is 26% and
decompression 15%, and a block that passes through must still be decoded for the filter. So passing blocks through would save at
most a quarter of 5.5 ms for each MiB. The receiver decodes every block besides checking its checksum, at 1 ms for each MiB, so that a
malformed extent cannot stop a node that still stores the partition in Pebble.

A chunk starts at 256 KiB and grows fourfold while it takes less than 0.5 s, up to 8 MiB or 1/64 of `--memory`. A fixed large size
would never beat the timeout on a slow link. Each shard has two large chunks in flight, in turns, because a node that rebuilds in place
has hundreds of copies at once.

## What the two fetchers now share

The attempt, the order of sources, refusals, timeouts and the pass. Two rules still differ, because they must: a copy holds its applied
index back and may install a newer chunk, while a repair may run on a primary, so it replays mutations and waits. Replaying for copies too
was rejected on paper: on a busy partition the bounded record of mutations would overflow during every large chunk.

- A copy used to inherit the first damage that a source reported. It now asks the other sources first.
- The memory of a silent source belongs to the shard. Before, each copy found the dead voter for itself, and half of them began with a timeout of 3 s.

## A flush in place of a checkpoint

A finished copy requested a checkpoint, which visits every replica and freezes every write buffer. With 40 MB partitions that is one a
second. Now only the copy's partition is written back, the engine syncs, and copies that finish meanwhile share the next sync.

5 nodes with 30,000 tiny partitions on 4 shared cores, 500 ops/s, 18,000 copies, one run each: 2f99de7 made 2,633 copies in the first 196 s
and was stopped (13 a second). With the shared memory of silent sources, this flush and [more brief copies](repair-pacing.md) it took 92 s (196 a second).
The three changes were not measured alone.

## A rebuild of 20 GB

Four machines of 4 cores, one partition of random 64 KiB values, 3,000 writes/s, `--memory 2GiB`, one run. One voter was removed. After 70 s
the source was killed and restarted, which left no quorum for some seconds and failed 840 writes. The copy went on from the primary without a second start.
The machines' time ended when 16.3 GB had arrived.

| | |
|---|---|
| Rate | **38 MB/s**, although the pacer mostly allowed about 100. An [earlier run](real-machine-faults.md) with rows reached 100 MB/s unthrottled, and `dd` 234 |
| The learner's flushes and merges, for a byte received | 1.07, with the load's |
| Write p99 in windows of 15 s | 9.5 ms before; median 16 ms and worst 38 ms during the copy |
| Peak memory of a node | 386 MiB |

It also showed a mistake. The source copied each chunk into the send queue inside its shard, and faulting in 8 MiB held that for up to 42 ms.
A large extent is now sent by a goroutine, on a connection that no shard writes to. In a copy of 650 MB on one machine, the source's holds above 2 ms fell
from 63 to 0, and the copy took as long. That fix came after all runs on real machines.

## Left undone

- One copy had one chunk in flight. It now [reads ahead](repair-roofline.md#a-rebuild-of-20-gb).
- A range repair uses chunks of 256 KiB, each of which becomes an extent until the next merge of the base run.
- Checksums do not run end to end: the source verifies its blocks and computes new checksums. Wrong memory
  between the two is left to the scrub.
