# Backups from snapshots and the log

## Problem

A table of 40,000 partitions of 20 GB must be backed up every few minutes, as one cut, on machines that fail daily. Reading the rows takes
hours, so a backup must find the changes without that. The files are no help: merges rewrite them, and each replica has others.

## What makes a backup incremental (compared on paper)

| Option | Verdict |
|---|---|
| Upload new files | A merge of the base run uploads a partition again, and so does each failover. |
| Chunks named by their content | A change of 1% of the keys touches every chunk, because keys are hashed. |
| Rows above the last backup's version | Only items have versions, and a delete has none. It reads everything. |
| A set of changed keys in memory | Lost at each restart, and the cut needs pinned snapshots. |
| Compare the rows with the stored chunks | Right after any history, but reads everything twice. Kept for a log that is gone. |
| The log (chosen) | It exists already, on every replica, and its entries are idempotent. The base can then come from short snapshots, as in a copy. |

A chain of logs must be replaced by a new base some day. Doing that in one backup would make that backup hours late, on all partitions at once.
So each backup uploads a share of the next base, and the old base stays valid meanwhile.

The first plan held the log for 26 hours, for nightly backups, and uploaded everything if it was gone. That keeps the shared WAL at its limit, and purged
bytes with it. With the comparison as a fallback, an hour is enough.

## The cut (compared on paper)

| Option | Verdict |
|---|---|
| None | A message that is acknowledged between the receiver's snapshot and the sender's is lost. One that is sent in between, in the other order, is sent again under a new version. |
| Hold transfers while all partitions pin a snapshot | Workflows stall for the slowest partition, a hold needs a timeout, and each failover repeats the cut. |
| Epochs on transfers and responses, marked in the log (chosen) | The cut is a log index. It needs no pin and no wait, and any later primary can upload it. |

## The coordinator

The manager leader would have needed the object store, the key in its Raft log, and a way through a manager rebuild. A command that coordinates
cannot run a schedule. The primary of partition 0 has a fenced, replicated record for free. A superseded coordinator can only add unreferenced objects,
repeat the summary that the record has decided, or delete what no later backup can refer to.

## Versions after a restore

The restore cannot know what the original issued after the backup, or what an earlier restore of the same backup did. An offset from the clock
would rest a promise on it. Starting the partitions at a higher recovery count would put every partition on the store list. So the table has an epoch
that is added to the high bits, and the repository records the claims. Only 15 bits are there, so a URL allows 159 restores, and fewer after a manager rebuild. At first a refused
restore, as with too few nodes, kept its claim; a script that waits for its cluster would have used them all.

Two things in stored rows nearly went wrong. Sequence numbers compare configuration numbers first, and a new cluster's are lower, so receivers
would have dropped every new message as a repetition. And the idempotency keys of 0.1.0 contain the table ID.

## Restore: rows or extents

One virtual machine with 8 AMD EPYC cores; 3 nodes with `GOMAXPROCS=2` and 2 GiB; 48 partitions of `tracking`, a backup of 2.2 GiB on the same
disk. The guess was that plain batches would do. They cost what a preload does: every replica sorts, compresses and merges. Alternating runs:

| Entry | Time | CPU time | Written | Read |
|---|---|---|---|---|
| Batches of 128 KiB (still used for logs and patches) | 33.4, 33.7, 33.2 s | 169, 163, 159 s | 25.7 GB | 4.1 to 4.9 GB |
| Extents of 2 MiB (chosen) | 15.7, 17.5, 16.5 s | 64, 65, 65 s | 14.6 to 15.0 GB | none |

With 2.0 GiB, and less CPU time lost to the host, they took 30.2 s and 11.5 to 12.6 s. Restoring one replica and copying it would write less still, but a
disk that is lost meanwhile would need the operator. It was not built.

**Misses.** With the disk limited to 265 MB/s, the three replicas arrive at 47 to 49% of its speed, because the WAL takes the other half. At 2 GB/s a restore
reaches about 25% and a backup 10%. A restore is then limited by the CPU. A backup uses under 3 of the 6 cores: the rate of copies, which starts at 32 MiB/s, rises
during half of so short a run. Its CPU time is 29% S2, 27% the write to the page cache, 23% the snapshot and 12% SHA-256.

## Foreground latency

`tracking` at 8,000 ops/s, windows of 15 to 25 s, each after a window without a job. Read / write p99 in ms:

| Job | Without | With | Its rate |
|---|---|---|---|
| Full backup | 7.3 / 6.2, 3.8 / 4.9, 3.5 / 4.5 | 5.5 / 6.7, 4.4 / 6.0, 4.3 / 6.0 | 30 to 55 MB/s |
| The same, on an earlier commit | 3.6 / 5.2 | 6.5 / 11.6 | 70 MB/s |
| Restore, extents of 2 MiB | 3.4 / 4.3, 3.4 / 4.4, 4.6 / 6.2 | **13.9 / 15.4, 12.2 / 14.6, 12.6 / 15.6** | 15 MB/s |
| The same, on a busier host, without a held WAL | 10.6 / 15.3, 8.1 / 11.5, 4.9 / 6.4 | 16.3 / 21.2, 15.4 / 20.5, **14.1 / 20.0** | 20 MB/s |
| Extents of 512 KiB, alternating with those | 7.7 / 10.8, 7.3 / 10.6, 4.7 / 7.6 | 14.3 / **28.3**, 11.8 / 16.9, **11.5 / 20.1** | 50 MB/s |
| Batches, on an earlier commit | 4.0 / 5.3, 4.5 / 6.1 | **9.2 / 12.7**, 7.6 / 10.5 | 15 MB/s |

**A restore missed the goal of twice the p99**, although the pacer was near its floor. Smaller extents triple the rate at a similar p99, which suggests that copying
an entry into the WAL and two send queues holds the loop. They were not chosen, because a partition of 20 GB would have 70,000 segments, and the engine copies that list at each commit.
[restore-latency.md](restore-latency.md) has the cause and the remedy.

## Speed

These figures leave out verification, which has the same pacing as uploads
([its cost](bugs/backup-inherits-damaged-object.md)).

`keelson dev` with 3 nodes of `GOMAXPROCS=2` and 48 partitions, on one virtual machine with 8 AMD EPYC cores. All nodes and the `file://` URL share
its disk. The data is `keelson bench -w tracking --keys 2000000`, a backup of 2.0 to 2.2 GiB. Three runs each:

| | Disk of 2 GB/s | Disk limited to 265 MB/s |
|---|---|---|
| Full backup | 11 to 12 s | 12 to 15 s, 62 to 73% of the disk's speed |
| Restore of 3 replicas | 12 to 13 s | 55 to 58 s. The disk is 97% busy, and half of that is the WAL |
| Backup after 1% of the shipments were rewritten | 20 MiB in 0.6 s | |
| The same without the log | 20 MiB in 8 to 19 s | |

At 8,000 ops/s of `tracking`, a full backup slows to 30 to 55 MB/s, and the p99 is at most 1.4 times the usual. A restore slows to 15 to 50 MB/s, and
in five runs the p99 is 1.2 to 2.2 times the usual 2 to 7 ms.

## Many partitions

40,000 partitions with 200,000 items, on 5 nodes that share 4 cores, to a directory, one run: the first backup took 43 s, one without changes 15 s
and 1.1 MiB, `verify` 3.6 s and a restore 36 s. With 8 partitions and one item each command takes 60 to 90 ms. No large partition was measured, and no network.

## Failures

- The held WAL filled the test machine's disk, and writes were refused for 6 s. One backup had left a hold, and the restores that followed grew three WALs
  towards 4 GiB each. A full disk now ends the holds. Below that, the WAL may still reach `--log-retention` for an hour, which also lengthens a restart.
- `fileblob` syncs nothing, its `IfNotExist` is a check and a rename, and its listing ignores unreadable directories and fails if a temporary file is renamed meanwhile. The
  last showed as a flaky test. The repository now syncs, links and lists by itself.
- Three of five mutants survived the first tests on real processes. With 8 partitions the cut was too brief for a message to cross it; it has 96 now. Writes to
  another table never made the WAL release a held log, because checkpoints move small logs forward, so no patch had been tested. The third, the retention of
  an incomplete base, got a unit test.
- gocloud.dev and the AWS SDK grow the binary from about 42 to 68 MB, and a process's resident memory by about 9 MiB.

## Left undone

- The simulator runs no job, only the calls on primaries ([backup-review.md](backup-review.md)). The jobs have test/backup.
- Chunks are read from the primary. Secondaries are less busy.
- Retention reads every summary of its table after each backup.
