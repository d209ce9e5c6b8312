# 600 node processes on one machine

## Problem

`go run ./test/scale -nodes 600 -racks 15 -partitions 40000` did not create its tables within a minute, although 100 nodes
with 6,667 partitions took 0.7 s. All figures are single runs on a 32-core VM that other jobs kept busy, so the cluster had
between about 4 and 20 cores. Wall times vary by a factor of three with that load; CPU times vary less. The steps below
were not timed apart unless a table says so.

## Bottlenecks, in the order in which they appeared

1. **The leader's event loop.** It handled input for 5 ms and then flushed. A flush resent every overdue order and took far
   longer, so the answers stayed in the queue and the next flush had more to resend. The loop now drains the queue first.
   The tables were then ready after 17 s.
2. **Elections and leadership transfers under load** restarted all reconfigurations. See [manager members](manager-members.md).
3. **Routing** was a quarter of all CPU time: every node decodes every change, and a large change is a new table of 40,000
   routes. The interval after an update now grows with its size, up to 2 s. Going from a limit of 1 s to 2 s took the nodes'
   CPU time for the creation from 190 s (with a profiler) to 126 and 142 s. A relay also sends at most 2 MiB a tick, so that its
   beacons do not queue behind its rack's tables on a slow link; loopback cannot show that effect.
4. **The cold start did not finish.** All 40,000 failovers began at once, nodes answered after the timeouts, and the retries
   added to the work: 31,000 were still active after 30 s. The leader now keeps 8 attempts a node in flight, which holds the
   failovers of one rack, and runs less often while many are, so that orders form batches.

| 200 nodes, 13,333 partitions, 8 shared cores | Cold start | Reconfigurations | Managers' CPU time for the creation |
|---|---|---|---|
| No limit | 15.1 s | 23,294 | 12.2 s |
| Window | 17.3 s | 15,588 | 10.3 s |
| Window, and 10 µs an attempt between steps | 11.7 s | 14,645 | 7.6 s |
| Window, and 40 µs | 16.5 s | 16,144 | 5.6 s |

The wall times are within the noise; the repeated reconfigurations and the CPU time are not. The code uses 5 µs, which was
not timed, because the interval also delays each step of a rack's failover. At first a slot expired after 2 s. That opened
the window exactly when nodes were slow (19,000 active), so an attempt with a reachable quorum now keeps it for 10 s.

Wrong guesses: the nodes' CPU was not the first limit (the first profile had only 3 busy cores), and running the nodes at
niceness 19 starved them beside the load generator until they were declared dead. They run at 10.

## Results

| 600 nodes, 40,000 partitions | Data on tmpfs, 2 runs | On the VM's one disk, 1 run, before the last routing change |
|---|---|---|
| Tables ready | 9.1, 10.1 s | 19.5 s |
| Rack paused: all primaries back | 0.84 s | 1.5, 1.8, 1.9 s |
| With the manager leader | 1.19 s | 1.8, 2.0, 2.2 s |
| Cold start | 10.7, 15.9 s | 32.6 s |
| Idle node, median | 0.39 to 0.47% of a core, 39 to 42 MiB | 0.44%, 37 MiB |
| Idle leader | 16 to 17% of a core | 18% |

With 600 WALs on one disk, up to 600 threads waited for I/O at once. What remains on the nodes is flat: the replica logic
is about 5% of the profile, and the rest is system calls, page faults and context switches for messages that carry one
partition each. In the slower rack losses, one or two nodes were declared dead up to a second after the others. The likely
cause is the extension of the timeouts for a node that has recently been starved.

## Second pass

One run had taken 14.1 s for the tables, on cores that other jobs shared. The creation is bound by the nodes' CPU time. A
profile of 400 nodes on 6 cores showed 35% in system calls and 20% in routing, two fifths of that in decoding deltas, whose routes
are one message each. Two changes followed, which were not timed apart:

- A delta now ends at a sixteenth of the partitions, not a quarter. The packed full table is cheaper to decode beyond that.
- FINALIZE rides on the next message to its node ([scale on real machines](real-machine-scale.md)).

| 600 nodes, 40,000 partitions, tmpfs | Before | After |
|---|---|---|
| Tables ready | 9.1, 10.1, 14.1 s | 4.9, 7.1 s |
| Nodes' CPU time for that | 126, 142 s | 80, 96 s |
| Cold start | 10.7, 15.9, 26.8 s | 8.5, 12.9 s |

The first of the later runs had nearly all 32 cores, and the second shared them with a heavy job. The CPU time is the better comparison.

## A checkpoint of a million partitions

The member encoded its state, wrapped it three times and appended it to its WAL in one step of the event loop. Now the step
only copies the records, which commands replace and never modify. A goroutine encodes them, and a later step appends the
result with the entries since. Protobuf merges concatenated messages, so that step needs no further copy, and the record
is still one atomic value in the old format. A separate record for those entries would lose them in a crash between the two.

| 1,000,000 partitions, 140 MB | In the event loop before | Now |
|---|---|---|
| Copy the records | | 67 ms; the worst of five took 175 ms, with the collector on the same core |
| Encode | 377 ms | |
| Wrap | 70 ms or more | |
| Append | 49 to 104 ms | 49 to 104 ms |

The parts were timed separately, in benchmarks. A snapshot for a follower that has lost its log is still encoded in the loop.
