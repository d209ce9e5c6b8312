# The figures of 0.6.0

The published figures preceded [the witness](witness.md), and those in memory also [the second sync](bugs/dropped-sector-loses-write.md). So release 0.5.0 (e52fa8eb) and 0.6.0 alternated on a dedicated 32-core EPYC VM,
with the commands of [performance.md](../docs/performance.md), each with its own generator. Cells list the runs in order.

**The peaks fell by 5 to 10%, and loads that wait for single commits lost 28 to 36%.** No profile was taken, so the shares of the sync and the witness are unknown.

## Data beyond memory

0.6.0 is 18de7472. Each build had its own preload. After each restart the loads ran in this order, for 15 s after 3 s of warmup. No call failed and no answer was wrong.
The host withheld under 1 CPU second from each run. Its constant loop takes 9.9 µs at full speed. A node's data grew from 15.3 to 20.0 times its memory, and its peak resident size was 154 MiB, against 157 for 0.5.0.

| Load a core | Build | Achieved | Read p50, ms | Read p99 | Write p50 | Write p99 | CPU, µs | Disk reads an operation | Reads a cold scan | Constant loop, µs |
|---|---|---|---|---|---|---|---|---|---|---|
| 6,000 | 0.5.0 | 5,994; 5,982; 6,005 | 3.85; 4.19; 3.41 | 9.92; 7.97; 6.11 | 5.31; 5.66; 4.67 | 16.19; 10.43; 7.84 | 95.7; 99.9; 89.2 | 0.518; 0.660; 0.722 | 1.33; 2.19; 2.57 | 12.8; 12.8; 9.9 |
| 6,000 | 0.6.0 | 6,004; 5,992; 6,018 | 4.45; 4.54; 4.58 | 9.79; 9.09; 8.51 | 7.23; 7.01; 7.23 | 20.35; 16.00; 14.85 | 97.2; 101.1; 99.7 | 0.553; 0.679; 0.746 | 1.37; 2.11; 2.53 | 12.9; 12.3; 12.5 |
| 9,000 | 0.5.0 | 8,996; 8,985; 9,006 | 4.42; 4.96; 5.47 | 7.84; 9.47; 11.39 | 6.01; 6.72; 7.39 | 9.47; 12.16; 15.04 | 70.4; 76.8; 82.0 | 0.514; 0.629; 0.680 | 1.54; 2.08; 2.33 | 10.3; 9.9; 12.4 |
| 9,000 | 0.6.0 | 8,999; 8,983; 8,996 | 5.34; 6.69; 6.24 | 9.86; 14.91; 15.04 | 8.00; 10.43; 9.86 | 18.69; 23.81; 26.24 | 74.6; 84.6; 81.1 | 0.559; 0.682; 0.744 | 1.76; 2.45; 2.84 | 9.9; 12.8; 13.1 |
| 11,000 | 0.5.0 | 11,024; 10,984; 11,016 | 5.44; 6.50; 6.11 | 13.44; 17.41; 15.10 | 7.29; 8.77; 8.06 | 23.04; 24.06; 20.61 | 70.8; 77.3; 75.0 | 0.564; 0.665; 0.678 | 1.71; 2.25; 2.34 | 9.9; 11.5; 12.7 |
| 11,000 | 0.6.0 | 11,005; 10,984; 11,008 | 6.37; 6.33; 7.04 | 14.46; 15.17; 19.97 | 10.05; 10.18; 12.03 | 25.86; 24.19; 29.82 | 72.6; 72.5; 76.9 | 0.562; 0.684; 0.715 | 1.86; 2.52; 2.71 | 12.0; 9.9; 12.7 |
| 13,000 | 0.5.0 | 13,000; 13,001; 12,998 | 6.82; 6.50; 7.17 | 43.26; 48.90; 21.38 | 9.54; 9.15; 10.24 | 67.58; 62.21; 28.93 | 67.4; 66.8; 69.4 | 0.569; 0.655; 0.717 | 1.80; 2.19; 2.58 | 9.9; 9.9; 11.1 |
| 13,000 | 0.6.0 | 12,990; 13,006; 12,991 | 6.85; 8.77; 7.62 | 22.14; 28.03; 27.01 | 11.20; 15.10; 13.18 | 32.38; 41.98; 41.98 | 67.7; 70.8; 68.8 | 0.586; 0.697; 0.719 | 1.99; 2.59; 2.71 | 9.9; 10.0; 10.1 |
| 15,000 | 0.5.0 | 15,013; 14,994; 14,991 | 6.56; 7.13; 8.00 | 20.73; 30.85; 38.91 | 8.96; 9.86; 11.33 | 25.34; 36.35; 46.85 | 59.4; 60.7; 61.2 | 0.619; 0.695; 0.761 | 2.08; 2.45; 2.86 | 9.9; 9.9; 9.9 |
| 15,000 | 0.6.0 | 15,004; 15,101; 14,957 | 7.78; 10.05; 7.33 | 24.57; 202.75; 23.55 | 12.67; 17.66; 12.29 | 35.07; 187.39; 33.02 | 61.1; 62.2; 60.2 | 0.610; 0.709; 0.694 | 2.17; 2.67; 2.58 | 9.9; 9.9; 9.9 |
| Uniform keys, closed loop | 0.5.0 | 16,762; 16,078; 15,484 | 9.54; 9.66; 10.05 | 32.38; 35.33; 37.38 | 14.40; 14.02; 15.49 | 37.63; 40.19; 42.24 | 56.4; 58.5; 60.4 | 0.784; 0.853; 0.903 | 1.66; 1.99; 2.22 | 9.9; 9.9; 9.9 |
| Uniform keys, closed loop | 0.6.0 | 15,044; 15,266; 15,737 | 9.98; 10.11; 9.54 | 29.82; 24.83; 30.85 | 18.94; 18.82; 17.92 | 41.22; 39.17; 41.73 | 62.3; 61.6; 59.4 | 0.814; 0.877; 0.900 | 1.71; 2.01; 2.13 | 9.9; 9.9; 9.9 |

**0.6.0 held 20 ms in all three runs at no rate, and 0.5.0 at 9,000 ops/s.** Rates below 6,000 were not tried. A write's median is 1.3 to 6 ms longer at the fixed rates.

Both builds did far better at 15,000 than in [the previous measurement](second-sync-and-one-core.md#result), where e52fa8eb failed calls in every run. That is no gain of the product: the host was faster,
two lighter loads came first and warmed the caches, and no overload left a backlog of merges for the next run.

After its third run, 0.6.0 restarted three times for 7,333 ops/s a core, with 22,000 in the middle 6 s. No answer was wrong.

| Goodput a core | Failed calls | p99 before, ms | p99 of each second afterwards, ms | At most twice the earlier p99 from |
|---|---|---|---|---|
| 19,649 | 1,708 | 12 | 1,139; 180; 13; 19; 18; 13 | 2 s |
| 16,924 | 40,815 | 13 | 2,195; 1,229; 169; 23; 13; 41 | **Not within 6 s** |
| 17,005 | 33,687 | 21 | 1,925; 1,098; 172; 20; 22; 26 | 3 s |

## Data in memory

0.6.0 is 175709b7. Each run is one round of `compare`, without the peers. No call failed. The host withheld much CPU time from the second and third pairs, so three more ran on a fresh VM, and the sixth was disturbed too.
The docs have the median of all six, which is the mean of the middle two. Comparisons of the builds use the medians of pairs 1, 4 and 5.

| Figure | 0.5.0 | 0.6.0 |
|---|---|---|
| CPU seconds that the host withheld | 14; 148; 332; 4; 3; 162 | 4; 382; 169; 2; 4; 111 |
| One client, read p50, ms | 0.291; 0.335; 0.395; 0.293; 0.281; 0.283 | 0.307; 1.05; 0.427; 0.281; 0.351; 0.379 |
| One client, write p50, ms | 0.667; 0.735; 0.975; 0.675; 0.667; 0.655 | 1.04; 4.70; 1.60; 0.923; 1.25; 1.42 |
| `kv`, peak ops/s | 647,528; 728,947; 380,352; 721,330; 768,483; 818,150 | 653,491; 317,348; 474,572; 655,494; 641,039; 374,663 |
| Its write p99, ms | 25.1; 20.7; 43.8; 21.2; 20.1; 17.3 | 21.1; 57.9; 32.8; 24.4; 20.9; 38.1 |
| Its server CPU, µs | 14.9; 13.9; 17.4; 14.5; 13.7; 12.8 | 15.6; 19.0; 17.7; 15.7; 15.9; 19.3 |
| `kv-write`, peak ops/s | 412,929; 399,695; 258,933; 381,159; 438,762; 438,536 | 368,852; 168,486; 265,079; 397,782; 370,050; 260,474 |
| Its write p99, ms | 24.8; 24.1; 31.6; 27.9; 19.7; 22.7 | 20.9; 57.1; 25.0; 18.6; 21.0; 30.5 |
| Its server CPU, µs | 22.9; 23.0; 26.8; 25.1; 21.8; 21.6 | 24.0; 34.4; 27.5; 22.5; 23.9; 28.5 |
| `kv` with 128 callers, ops/s | 120,534; 107,143; 50,304; 91,300; 125,842; 120,524 | 86,603; 41,157; 70,577; 90,403; 61,385; 77,830 |
| The same over gRPC | 45,544; 49,447; 15,962; 37,213; 50,705; 51,293 | 43,301; 11,887; 37,674; 44,852; 44,628; 42,879 |
| 1 MiB values, ops/s | 624; 657; 456; 591; 645; 643 | 668; 469; 573; 739; 735; 712 |
| Stall after SIGSTOP, ms | 348; 344; 307; 281; 311; 309 | 276; 412; 309; 354; 340; 346 |
| Stall after SIGKILL, ms | 34.8; 45.3; 31.4; 39.2; 55.6; 33.3 | 54.5; 46.3; 45.6; 42.5; 38.1; 31.5 |
| Idle node, cores | 0.00403; 0.00533; 0.00539; 0.00396; 0.00425; 0.00549 | 0.00511; 0.00681; 0.00719; 0.00556; 0.00542; 0.00562 |
| Idle node, MiB | 52.8; 52.5; 53.7; 52.8; 54.0; 52.0 | 53.5; 54.1; 52.7; 53.7; 53.4; 53.1 |
| One caller, step p50, ms | 0.803; 0.911; 1.10; 0.819; 0.863; 1.07 | 1.36; 1.87; 1.66; 1.22; 1.17; 1.23 |
| `workflow`, peak steps/s | 313,517; 223,253; 228,036; 331,536; 338,868; 182,242 | 313,043; 172,334; 227,307; 307,849; 304,613; 301,929 |
| The same over HTTP | 56,571; 26,842; 46,699; 56,685; 53,726; 32,200 | 54,352; 26,528; 46,956; 55,271; 54,647; 56,339 |
| Messages a second | 63,424; 25,311; 34,683; 57,274; 56,581; 30,809 | 36,856; 20,954; 38,730; 36,649; 36,752; 37,807 |

| Pairs 1, 4 and 5 | 0.5.0 | 0.6.0 | Change |
|---|---|---|---|
| One client's write, ms | 0.67 | 1.04 | **+56%** |
| One caller's step, ms | 0.82 | 1.22 | **+49%** |
| Messages a second | 57,300 | 36,800 | **-36%** |
| `kv` with 128 callers, ops/s | 121,000 | 87,000 | **-28%** |
| Idle node, % of a core | 0.40 | 0.54 | **+34%** |
| Peak of `kv-write` | 413,000 | 370,000 | -10%; the ranges overlap |
| Peak of `kv` | 721,000 | 653,000 | -9%; the ranges overlap |
| Peak of `workflow` | 332,000 | 308,000 | -7% |
| 1 MiB values, ops/s | 624 | 735 | +18% |

## Overload, uneven load and 120 nodes

175709b7 ran each case once, as real processes on tmpfs. Up to four cases ran at once, each on its own 8 cores. The host withheld 2 CPU seconds in all. Every case met its limits.

| Case | Limits | Result |
|---|---|---|
| 6 nodes with links of 10 Mbit/s and queues of 200 ms get three times their peak for 30 s, between periods at half of it | A goodput of 80%, recovery within 5 s, no node declared dead | Peak 4,872 ops/s; goodput 115%, and 106% within 1 s; recovery at once |
| The same with all nodes on one core, and no cap on the links | The same | Peak 36,591 ops/s; goodput 82%, and 66% within 1 s; recovery after 3 s |
| 8 nodes of 0.3 cores at 40% of their peak; then one has 0.1 cores | From 30 s on, no failed call and twice the earlier p99 | 35.8 against 27.8 ms; none of 211,275 calls failed; the node has 0 primaries, at a mean of 30 |
| Such nodes at a fifth of their peak; four keys with one primary node each get 18% of a key's peak | From 30 s on, no failed call and twice the p99 of a placement by hand | 28.9 against 37.6 ms; no hot partition stayed on that node |
| 120 nodes in 12 racks with 10,000 partitions, on 5 cores at 2,000 ops/s: a silent rack | Primaries within 1 s, no failed call | 0.82 s; p99 80 ms, against 6.2 before. **The manager had counted 11 node failures since the start, though only 10 nodes had stopped**; the cause was not examined |
| Their rolling restart | No failed call, 1.3 times the mean primaries | 1.2 times; the p99 of each 20 s was 137, 118, 138 and 22 ms |
| Their cold start | 30 s | 7.5 s |
