# What the correctness fixes cost in throughput

Each comparison ran `keelson dev` and `keelson bench -d 4s` on a 32-core EPYC, three alternating runs of each commit. All nodes share one disk.
The figures are operations per second.

## Before the WAL's second sync

| Workload | 2d6563a | bf50c95 |
|---|---|---|
| Key-value | 271,703; 274,802; 284,164 | 286,483; 283,706; 280,818 |
| Scan | 24,378; 26,870; 26,626 | 27,519; 27,262; 27,326 |
| Workflow | 152,782; 154,168; 130,939 | 163,164; 158,884; 159,484 |
| Key-value over gRPC | 56,191; 54,466; 56,118 | 57,110; 58,845; 54,889 |
| Large values | 777; 866; 810 | 955; 773; 783 |

No workload is slower by more than the spread of its runs. A comparison against 36cd039 was unusable: other work starved the machine, and runs of one commit
differed by a factor of four.

## With it

The first run of each commit lost CPU time to other work on its host.

| Workload | 2d6563a | 37940f4 | Ratio of the medians |
|---|---|---|---|
| One writer (`kv-write -c 1`) | 1,227; 1,474; 1,577 | 834; 1,140; 1,223 | 0.77 |
| Its median latency in ms | 0.80; 0.66; 0.61 | 1.18; 0.85; 0.80 | 1.29 |
| `kv` | 214,382; 257,389; 271,871 | 187,803; 257,083; 266,894 | 1.00 |
| `kv-write` | 154,948; 185,157; 167,987 | 100,117; 141,774; 134,700 | 0.80 |
| `workflow` | 107,335; 160,419; 162,325 | 100,796; 123,160; 137,618 | 0.77 |
| `send` | 47,011; 58,087; 65,324 | 36,372; 45,998; 49,010 | 0.79 |
| `timers` | 24,034; 23,570; 25,694 | 20,191; 21,026; 23,168 | 0.87 |
| `scan` | 23,202; 24,250; 26,160 | 24,232; 25,291; 27,985 | 1.04 |
| `expiring` at 10,000 a second: median write latency in ms | 1.18; 1.03; 0.97 | 1.66; 1.52; 1.44 | 1.48 |

Workloads that only write lose 13 to 23% at a fixed number of callers, and reads nothing. The [second sync](bugs/write-lost-after-damage-to-last-wal-batch.md) is the likely cause, but
the fixes were not timed one by one. A disk with slower syncs loses more. Sink deliveries and messages between workflows are not timed.

## With all fixes

Other tenants took CPU time from most runs: 226, 10 and 255 s from those of 2d6563a, and 4, 51 and 77 s from those of a46d672. The medians are therefore
not comparable, and the ratio is that of the least disturbed run of each.

| Workload | 2d6563a | a46d672 | Ratio |
|---|---|---|---|
| One writer | 1,590; 1,391; 1,188 | 1,030; 1,123; 912 | 0.74 |
| `kv` | 240,929; 273,680; 135,221 | 258,138; 256,003; 167,089 | 0.94 |
| `kv-write` | 137,266; 164,881; 80,908 | 138,367; 140,278; 102,738 | 0.84 |
| `workflow` | 50,406; 161,959; 78,132 | 127,721; 115,532; 80,682 | 0.79 |
| `send` | 45,247; 63,022; 28,518 | 45,818; 39,479; 38,823 | 0.73 |
| `timers` | 21,776; 31,038; 17,890 | 30,949; 15,467; 19,752 | 1.00 |
| `scan` | 23,760; 26,399; 23,302 | 26,230; 19,817; 23,400 | 0.99 |

That is close to the previous comparison, and too noisy to show a cost of the later fixes.

## The fixes of 0.6.0

`compare -s kv,workflow --cores-per-node 2 --data-scale 0.1 --concurrency 2048` ran on a machine with no other work, in three alternating runs of each commit.

| Figure | e52fa8eb | 45f59e1b |
|---|---|---|
| Workflow steps a second, in thousands | 170; 209; 203 | 203; 195; 193 |
| Steps a second of 1,024 HTTP callers, in thousands | 35.0; 40.3; 37.7 | 39.5; 40.4; 33.4 |
| Median step of one caller, in ms | 0.92; 0.92; 0.83 | 1.19; 0.99; 1.33 |
| Median write under load, in ms | 6.01; 5.60; 5.47 | 5.70; 5.60; 5.86 |

Only the single caller is slower by more than the spread, as expected of [the second sync](one-sync.md#undone-in-060). Data beyond memory was not measured.
