# Conversion to format 3: copy beside Pebble, switch with one record

## Problem

A node of format 1 or 2 has all partitions in one Pebble instance, and format 3 stores each as runs. The node has to convert terabytes
while it serves, survive a crash or a full disk at any point, and write nothing new before the upgrade is finalized.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Convert at the start of the process | A node of 4 TB would be down for most of a day at the rate below |
| Drop each replica and copy it from a peer | Needs no new code, but lowers the redundancy, uses the network, and cannot work with one replica |
| Runs above Pebble: new writes go to runs, reads merge both | Runs would need range tombstones, which they lack by design, and every read would pay for Pebble until the end |
| Copy a snapshot, then replay what has changed | A busy partition may never catch up, and the snapshot pins Pebble's files |
| Pebble stays the truth, commits go to both, and chunks replace one range after the other | Chosen. It is how a replica is copied, so runs needs no new operation |

The switch is the last chunk, which carries the progress record. There is no state file: a partition is in runs if runs has that record.

## Decisions within it

- **A chunk is read and committed under the mutex of commits.** Reading outside it needs a validation that a hot partition fails
  forever. Commits are write-backs, so no request waits for the 2 MiB.
- **The switch does not sync.** A crash returns the partition to Pebble, whose state is as recent as the last `Sync` promised. The two
  syncs that free the space are shared by up to 4,096 partitions or 64 MiB.
- **A read that spans the switch is stale, and is repeated.** Counting references instead would let one slow read hold up a drop.
- **The stage is kept in memory, not derived from Pebble's progress record.** Damage can remove that record while the rows are in use.
  The next save of the progress would then have created an empty partition in runs.
- **No partition switches while damage is unreleased.** Until then only Pebble's files say which copied rows are arbitrary.
- **The key range comes from the replica.** No stored record has it, because it depends on the table's partition count. The node answers
  only after its admission: a node that has lost its WAL knows no replica, and its Pebble must reach the quarantine untouched.
- **A partition starts only if a second copy fits,** with one more reserve to spare. Otherwise it goes to the end of the queue, and the
  others may free space. The conversion therefore never makes a node refuse writes.

## What went wrong

- **A dropped partition came back.** After the switch, a `Sync` and a drop, runs has no progress record, so Pebble's old state counts
  again. A drop of a switched partition now first makes its deletion in Pebble durable.
- **A partial copy became visible.** If Pebble had dropped the partition, or never flushed it, nothing hid the rows in runs. The first
  fix added two syncs and a durability flag. The second replaced all that: at the start, every partition that has rows but no progress in
  runs counts as being in Pebble.
- **Runs that were created on a full disk lost everything.** The model test found it in 3 of 200 seeds: the first manifest could not be
  written, a later commit wrote a data file, and after a crash that looked like the loss of both manifests. All keys were then reported as
  lost, those in Pebble too. A commit now fails until a manifest exists.
- **The compaction scheduler without polling granted nothing after a flush,** so one long compaction stalled writes at 32 sublevels.
  Its `UpdateGetAllowedWithoutPermission` only wakes a goroutine that this variant does not have. Below four cores the limit was also
  one compaction; it is now at least two.

The model test crashes after every step, with full disks in half of its seeds; 500 seeds pass. Nine mutants, such as a missing sync or
no copy of new commits, were tried by hand. One survived, the visible partial copy, and got a test of its own.

## Measurements

One node with one replica of 64 partitions, loaded by 0.2.0 with 150,000 shipments: 1.4 GB of rows, in 655 to 732 MB of Pebble and then
626 MB of runs. It served 2,000 `tracking-cold` operations a second. Node, manager and generator shared 3 cores of a machine with a load
average of about 40, so the latencies, each over 10 s, are noisy. No call failed and no answer was wrong.

| Run | Conversion | Read p99 before, during, after | Write p99 before, during, after |
|---|---|---|---|
| 1 | 24.2 s | 25, 90, 30 ms | 42, 113, 46 ms |
| 2 | 17.9 s | 5, 40, 19 ms | 15, 56, 32 ms |
| 3 | 13.6 s | 33, 31, 12 ms | 39, 35, 30 ms |

That is 30 to 48 MB of Pebble a second, or one to two days for 4 TB. Pebble frees a range only when it compacts: both engines together
peaked at 827 MB from 655, and at 951 MB from 731 (two runs, sampled about once a second). 598 tiny partitions took 1.5 s.

## Left open

- A crash repeats the copy of the current partition from its first key, and of those that no sync has covered.
- Damage in a Pebble table also reports the converted ranges within its bounds, and they are fetched again without need.
