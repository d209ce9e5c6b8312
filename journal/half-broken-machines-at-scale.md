# Half-broken machines and the witness on 50 machines

## Questions

1. Voters now count as working only by what their peers report. Do uniform load and overload replace a healthy voter on machines whose hosts steal CPU time? One machine cannot show that interference.
2. What does [the witness](witness.md) cost there: in the steady tail, when a rack dies with the manager's leader, and in a network split?

## Runs

50 nodes of 2 cores in 10 racks had 4,050 partitions and 69,000 ops/s, as in [the earlier runs](tail-at-full-size.md#the-runs-on-50-machines). Both runs used the same machines, 11 minutes apart. Each figure is one run.
A is `be1b14f0`. B is the witness on `3d3a18d9`, half an hour before its last version. No answer was wrong, both ledgers were exact, and every preloaded item was read back.

| | A | B, with the witness |
|---|---|---|
| Steady: stolen CPU time of the first 90% and the last 10% of the machines | 5%; 20% | 7%; 31% |
| Steady: read p50, p99; write p50, p99, ms | 10, 38; 12, 41 | 13, 72; 17, 86 |
| A rack with the leader: primaries after; p50 of the affected calls | 0.54 s; 31 ms | 0.65 s; 94 ms |
| A 60/40 split: ops/s during it; failed calls in the 5 s from 25 s on, at its heal | 34,000; 8 | 28,400; 3 |
| Upgrade: write p50, p99 | 13, 65 | 20, 76 |
| Up to twice the load: write p50, p99 | 16, 101 | 26, 108 |
| Repair of a rack: duration; write p50, p99 | 21 s; 13, 71 | 17 s; 23, 121 |
| Failed calls outside the split | 0 | 0 |

## Answers

1. **No healthy voter was replaced.** In A, no node received a copy before the repair. Twice the load failed no call, so it was less than an overload; that ran only on [120 nodes of one machine](working-voters.md).
2. **The witness adds 3 ms to a read's median and 5 ms to a write's,** on a network whose round trip takes at least 2 ms. The p99 doubled, but the hosts also stole more. In a split, the side without the manager loses its partitions that lack a voter.

The witness has not run on 500 machines. There each node gets an answer only every 50 ms or so, once all ask.

The runs took 48 core-hours.
