# The last build of 0.6.0 on 50 machines

## Question

[The earlier run](half-broken-machines-at-scale.md) had an early witness. Reads now need no commit of the manager, a promotion needs a new number after a restart, and the leader's transfers have changed.
Does the last build keep every answer right, and fail no call through a lost rack with the leader, an upgrade and a repair? One machine has neither real round trips nor hosts that steal CPU time.

## Run

One run of `18de7472`, as before: 50 nodes of 2 cores in 10 racks, 4,050 partitions, 202,000 workflows and 69,000 ops/s. It took 22 core-hours. Times are in ms.

| Phase | Calls | Failed | Read p50; p99 | Write p50; p99 | Stolen CPU time of the first 90%; the last 10% |
|---|--:|--:|---|---|---|
| Steady, 90 s | 6.2 million | 0 | 15; 80 | 20; 93 | 8%; 30% |
| A rack with the leader | 0.8 million | 0 | 22; 231 | 30; 264 | 12%; 22% |
| A 60/40 split for 20 s, and 35 s after it | 4.2 million | 667,353, of which 5 after the heal | | | 12%; 6% |
| Upgrade, 73 s | 5.1 million | 0 | 17; 87 | 22; 107 | 11%; 11% |
| Up to twice the load | 7.0 million | 0 | 25; 169 | 34; 188 | 12%; 41% |
| Repair of a rack, and a further node | 4.3 million | 0 | 20; 126 | 28; 147 | 13%; 31% |

## Answer

No answer was wrong, no history had a violation, the ledger was exact, and every preloaded item of a million shipments was read back. Calls failed only in the split and in the 5 s after it.

After the rack and the leader, every partition had a primary in 619 ms, and the slowest affected call took 774. The repair took 19 s, at 1.3 times the usual p99.
The steady write p99 is 4.7 times its median. The medians are 2 to 3 ms above the earlier run's, on other hosts, so the comparison shows nothing about the build.

**Not answered:** twice the load was again no overload. The upgrade restarted one build under another name. The witness has still not run on 500 machines.
