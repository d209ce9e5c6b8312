# One sync for a commit

## Problem

A commit took two syncs: the batch, and then its end in `synced-bounds` ([why](bugs/write-lost-after-damage-to-last-wal-batch.md)). The second one is the proof that an invalid last batch
was complete once. The roofline is one write and one flush.

**No design with one sync has all of that protection.** Two pairs of disks are then equal byte for byte:

| After a power loss during the write | After an acknowledged write | Decision |
|---|---|---|
| A sector of the batch is random or unreadable, and all others are new | The same sector was destroyed later | The restart is *suspected*: no write is lost and nothing is quarantined, but a failover that needs the node waits for all voters |
| A sector is as before the write | The disk has dropped that sector's write, against `fdatasync` | Torn. It equals a rollback below the file system, for which a failover waits 20 s |

Both need a reboot, because the end is still written to the page cache after each sync. Every other case is told apart.

## Options

| Option | Verdict |
|---|---|
| Write the batch and its end at once, with one flush | Any end that outlasts its torn batch makes the restart suspected. That is an ordinary power loss |
| Let the next batch's header be the proof | It saves a sync only if the acknowledgement waits for the next batch, which is a cycle of about 2 ms |
| Take an invalid batch with a zeroed sector for torn | Recycled files hold old batches, so each segment would be zeroed first. Damage that zeroes a sector would pass |
| A parity page | It repairs one page, but larger damage still passes for a torn write. Beside stamps it would make the first case above rarer, and double the size of small batches. Not built |
| **A stamp in each sector** | Chosen. It takes 1.6% of the bytes, and a copy and a CRC for each sector |

Stamps prove nothing where the old content is unknown. So a batch outside the *stamped range* still takes two syncs: the first of each segment, and those that reach new blocks of a
new file. The filler that used to be zeroes now has stamps. Recycled files need none.

## Gains

Three nodes of two cores, on a shared machine, in three alternating runs (`compare -s latency,kv-write --cores-per-node 2 --data-scale 0.1 --concurrency 32,256`):

| | Two syncs | One sync |
|---|---|---|
| One client, write p50, ms | 1.59, 1.29, 1.53 | 1.13, 1.19, 0.88 |
| 32 writers, thousand ops/s | 15.1, 15.8, 13.3 | 22.4, 21.2, 22.1 |
| 256 writers, thousand ops/s | 63.2, 79.2, 70.7 | 68.6, 70.0, 70.4 |

**It saves latency, and almost no CPU time.** In saturated `tracking-large` the sync loop took 4.9 and 5.0% of two nodes with one sync, and 6.0% of the third with two (one run). At a fixed
rate there was no gain: a faster sync starts the next one sooner, with a smaller batch. An earlier prototype, whose code was not kept, wrote 2.5 to 2.8 times the payload for that reason.

## Large batches

With values of 1 MiB, a cluster makes 7 to 12% fewer operations than release 0.4.0, and made 5 to 28% fewer on a noisier host ([runs](peer-comparison.md)). The sync's thread stamps a batch and then writes it, 1 MiB at a time.
These are the medians of 150 alternating commits on a shared machine, in ms, in two runs:

| Batch | No stamps | Stamps, 1 MiB a write | Stamps, one write | The stamping alone |
|---|---|---|---|---|
| 1 MiB | 1.5, 1.4 | 2.1, 2.0 | 2.0, 1.9 | 0.5, 0.4 |
| 3 MiB | 3.2, 3.2 | 5.1, 5.1 | 4.0, 4.3 | 1.2, 1.0 |

So writes of 4 MiB were tried on a dedicated machine: 717, 661 and 705 ops/s against 642, 659 and 705. That is no gain in two of three pairs, for 3 MiB of memory, and was not kept.
Stamping the next part during a write is untried.

## What went wrong

- **The first segment's tag was 0,** so a zeroed sector looked newly written, and was corruption instead of a doubt. The test of destroyed sectors found it.
- **A start truncates the segment, and the next start took the missing sectors for destroyed ones.** Recovery therefore shortens the stamped range durably before it truncates, and saves a doubt in the
  same write. That is probably why two quick stops of the prototype made a restart suspected. The mutant `truncation-inside-stamped-range` shows it.
- **The bounds file must change with every commit.** A tool that restores only changed files would otherwise keep it, and with it the file identity. That is the second reason for the unsynced end.

## The cost in availability

`TestStampedLogMatchesModelAfterCrashes` requires no doubt after a crash of the process, nor with sectors that are written whole. With a disk that fills a sixteenth of its lost sectors with random
bytes, one restart was in doubt in 150 seeds of 20 crashes each.

The simulator has that disk too, and its liveness check at first had no exemption for this case. A build that doubted every torn batch had 3 doubts and 1 such violation in 700 seeds. By the disk's
probabilities a real doubt is about 140 times rarer, so expect one violation in 100,000 seeds.
The first came within 15,000 seeds: 830657 with `-focus split,recovery,rebuild`, at commit `16a178b3`. The case is a known issue. The bare majority may now wait for it (`oracle_sector.go`), and the healed cluster must still recover.

**No fix keeps one sync.** An instant before the only flush returns, the disk has the same bytes as after the acknowledgement. A power loss that destroys some sectors then, and later damage to the same ones,
leave equal disks, and the only other witness is the silent voter. Parity raises the number of sectors that this takes, and needs a whole page where sectors have 4 KiB. An end that is synced later proves
an acknowledgement, but never its absence.

## Undone in 0.6.0

An independent test showed both rows of the first table on real processes: [a wait without a timeout](bugs/destroyed-sector-blocks-failover.md), and [a lost write](bugs/dropped-sector-loses-write.md)
that 0.4.0 kept. Every commit syncs its end again, and new segments have no stamps. The reader and the judgement of stamped segments stay, and are tested on files that e52fa8eb wrote.
