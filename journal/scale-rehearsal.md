# One unattended run for the scale target, rehearsed on 50 and 200 machines

## Problem

The only loaded run on 1,000 machines failed because its script started the load before the preload had ended. Such a cluster costs 33 core-hours a
minute, so the next attempt must need no operator between its phases.

## Design

`scale machine` runs on every machine with the same flags ([method](../docs/internals/scale-method.md#run-all-phases-on-many-machines)).

| Question | Choice | Rejected |
|---|---|---|
| When does a phase start? | At a barrier, stored as items of the cluster under test | A fixed timetable wastes minutes or starts too early. A coordinator that sends commands needs a remote shell |
| Who injects a fault? | Each machine, on itself, at the agreed time | A partition from outside reaches hundreds of machines over many seconds |
| Who preloads? | Each machine, the keys of its primaries, from one stored copy of the layout: 2.1 GB a node in 2 to 2.5 minutes at both sizes | Each machine's own view of the layout would skip keys when a primary moves |
| How does `node upgrade` restart a node? | Its restart command does nothing, and a machine restarts its node once that is drained | A remote shell |
| A machine is lost | Barriers time out, and do not wait for it again. No run has exercised this | Ending the run |

A generator kept a history for every shipment, which is gigabytes at 160 million. It now keeps only those that it owns.

The phases first ran in ten network namespaces on one machine. The run on 50 machines then hung in the split, because a collector without a node never
released that phase's barrier. The split and the repair ran on the same data after the fix and a restart. The run on 200 needed no intervention.

## Results

Each machine has one node with 100 primaries, 5,000 workflows and 2.1 GB, and generates 1,400 ops/s. Each figure is one run.
A call is *affected* if its primary fails while it is in flight, or up to a second before it starts.

| | 50 machines, `1d6ab6a` | 200 machines, `160b92e` | Target |
|---|---|---|---|
| ops/s; p99; failed calls | 70,700 for 1 minute; 44 ms; 0 | 283,000 for 5 minutes; 86 ms; **56** | 1.4 million on 1,000 machines, not yet run |
| A node's rate at a p99 of 80 ms; of 20 ms | 100% | **about 78%; 52%** | 80% |
| Rack loss: every partition has a primary after | 0.51 s | 0.45 s | 1 s |
| The same with the manager leader | 0.55 s | 0.70 s | 1 s |
| Affected calls that succeed within 2 s; with the leader | all; all | all; **99.84%** | 99.9% |
| Repair of a rack and a further node | 69 s | 62 s; extrapolated to 4 TB a node, 30 hours | |
| Its failed calls; p99, times the usual | 0; **2.7** | **82; 2.1** | 0; 2 |
| Rolling upgrade; failed calls | 102 s; 0 | 106 s; **404** | 0 failed |
| 60/40 split: ledger of 30,000 workflows started on both sides | exact | exact | exact |

Nodes have 2 cores and share them with a generator; three managers and the collector have 4 cores each. The 50 are in 10 racks,
and the 200 in 25. Settings are the defaults, so the data is only as large as `--memory`. A shipment is preloaded in one write. Only the table with 3 replicas has data
and load. The upgrade installs the same commit under another version name. SIGSTOP leaves a rack's kernels and generators running.

| ops/s a node | 400 | 700 | 1,000 | 1,400 | 1,750 | 2,200 |
|---|--:|--:|--:|--:|--:|--:|
| 50 machines: p50 / higher p99, ms | 4.6 / 12 | 5.4 / 16 | 8.7 / 31 | 13 / 50 | 17 / 73 | 28 / 143; 303 errors |
| 200 machines | 4.9 / 20 | 6.0 / 28 | 10 / 45 | 18 / 80 | 33 / 166; 214 errors | 65 / 2,408; 32,363 errors |

The rates at an equal p99 are interpolated from these steps of 15 s.

| At 1,400 ops/s a node | 50 | 200 |
|---|--:|--:|
| Packets a call | 3.93 | 4.11 |
| Idle CPU time: median machine; lowest | 33%; 15% | 26%; 12% |
| Stolen CPU time: median machine; highest | 3%; 14% | 9%; 30% |
| Manager leader, cores: steady; in the repair | 0.07; 0.57 | 0.10; 0.60 |
| Healthy nodes declared dead: steady; rack losses and repair | 0; 0 | 3; 0 |
| Primaries after the split's heal | 1.8 s | 2.3 s |
| Failed calls that started after the heal | 11,025 in 5 s | 35,536 in 20 s |
| Primaries after the further loss in the repair | 0.51 s | 0.36 s |
| Recorded operations, with no violation | 257,632 | 1,505,060 |

- **Keelson's own cost hardly grows from 50 to 200**: 5% more packets, and 0.03 cores of the leader. The lost idle time is about the gain in stolen time,
  so the hosts were probably fuller. The larger sample also has slower worst machines, and 1% of the calls is two machines. The runs do not separate these causes.
- Outside the split, every printed error of the steady load and the faults at 200 is the overload of one of six nodes. The report prints three examples a phase.
- All three wrong verdicts were of one machine, which had lost 19% of its time to the host since its start. It was up again within 0.2 s each time.
- The errors after the heal were not traced. Five seconds of waiting calls arrive at once then.
- The leader's profile in the repair is flat: a fifth is its decisions, and most of the rest is system calls and wake-ups.

## What grew with the size

| Cause | Change |
|---|---|
| Up to 47 peers a node | 7 ([packets](packets.md)). The older runs counted 8.7 packets a call; the two placements were compared only on 15 machines |
| The leader encoded a member's snapshot in its event loop, 0.7 s at a million partitions | Raft is told that the snapshot is unavailable until a checkpoint has encoded it on another goroutine. The checkpoint's own steps and the copy into the message remain in the loop. It was not timed again. A new cluster then missed its limit of 350 ms for an election, so the initial snapshot is kept |
| Balancing evened out the primaries of all tables together, so restarts skewed the one loaded table | A returning node first takes primaries of the table that it lacks most. After a restart of each of 8 fake nodes, they had 51 to 70 of that table before, and 59 to 61 now. The run on 200 has this change |
| A client's connections get idler, until each call has a request, a response and a bare ACK | None. It ends at 3 packets a call, so 1,000 machines should need about 4.4 in all |
| Routing and liveness | None; no run showed them |

Not tried, and probably the largest gain: moving primaries away from a machine that is short of CPU time.

## The run on 1,000 machines

Build `keelson` twice with different values of `-X github.com/dilworth-freight/keelson/internal/base/version.release`, and `scale`. Use 996 or more machines of 2 cores
with 5 GB of free disk, and 4 of at least 4 cores for the managers and the collector. Start this in the background on all of them, as root, within 5 minutes of each other:

```sh
bin/scale machine --host "$HOST" --nodes "$NODES" --managers "$MANAGER_1,$MANAGER_2,$MANAGER_3" --collector "$COLLECTOR" \
  --racks 25 --keelson bin/keelson --upgrade-keelson bin/keelson-next --directory "$DATA_DIRECTORY" --output-dir "$RESULTS" \
  --run first --rate-per-node 1410 --partitions-per-node 101 --workflows-per-node 5030 --warmup 30s --phase-timeout 10m
```

`$NODES` is a list with commas, and must be the same everywhere. The longer warmup is for a million new connections in each phase, and is a guess. Only the collector's output and directory are needed afterwards.

| Minutes, with the warmup and the reading back | 50 | 200 | 1,000, estimated |
|---|--:|--:|--:|
| Start and tables | 0.4 | 0.3 | 1 |
| Preload | 2.2 | 2.6 | 3.5 |
| `ramp` | 2.2 | 2.3 | 2.7 |
| `steady` | 1.6 (for 60 s) | 6.5 | 7 |
| `rack-loss`, `leader-loss` | 1.5 | 1.4 | 2.2 |
| `upgrade` | 2.5 | 2.7 | 4 |
| `split` | 1.6 | 1.7 | 2.3 |
| `repair` | 2.2 | 2.2 | 3 |
| In all | 14 | 20 | 26, or 870 core-hours |

- Expect failed calls at 1,400 ops/s on such machines. The faults need only Dilworth's load: run `--phases ramp,steady` first, and then
  `--run second --rate-per-node 700 --phases rack-loss,leader-loss,upgrade,split,repair`. Reopening 50 machines took half a minute.
- Every node must be up for the start and the preload. Replace a machine that did not start before you begin.
- Repeat `--phases ramp` on 50 of the same machines, in an empty directory and with `--racks 10`, for the comparison at one commit. It takes 5 minutes.
- Do not rebuild between two runs on one directory while its format is unreleased.
- A run that is killed during the split leaves two routing rules, which `ip rule` lists.
