# Scale on real machines

[Runs on 600 and 1,000 machines](scale-runs.md) has the results. This is how they were reached: 50 one-core machines, then 30 with three cores, 600 with
three, 1,000 with one, and 50 with three. The last sections put many nodes on each machine. Every figure is one run.

## Packets, not Keelson's CPU, limit a small machine

The plan was one core a machine, from an assumed 20,000 packets/s. Fifty such machines saturated at 300 ops/s each, a
quarter of the 1,133 that the target needs.

| ops/s a machine | 1 core: p50, read p99 | 3 cores: p50, read p99 |
|---|---|---|
| 100 | 5.3 ms, 17 ms | |
| 200 | 5.9 ms, 40 ms | |
| 300 | 24 ms, 112 ms | 5.5 ms, 15 ms |
| 600 | 97 ms, 427 ms | 6.0 ms, 21 ms |
| 900 (850 on 3 cores) | errors | 6.7 ms, 25 ms |
| 1,150 | errors | 8.1 ms, 30 ms |
| 1,500 | errors | 11 ms, 42 ms |

At saturation the node used 15% of the core and the generator 4%; tunnels and the kernel used the rest. Interface counters
gave 8.7 packets an operation, where the protocol needs about 5.4 for this mix of 3 to 5 replicas. With about 64 peers and one
client connection for each machine, messages rarely share a packet. Two causes were in the replica code:

- The fixed 4 ms hedge delay of a read was near the round trip, so load caused hedges and hedges caused load. It now
  follows the measured round time.
- An idle partition sent its commit index to each follower 100 ms after a write. The delay is now longer.

After both, and other changes of the same quarter of an hour, p50 at 1,143 ops/s on 3 cores went from 8.4 to 6.2 ms and read
p99 from 30 to 23 ms. They were not measured separately, and the packets were not counted again.

## A checkpoint stalled healthy nodes while a rack was down

On 30 machines the failover itself took 0.6 s. Two to six seconds later, healthy nodes reported a stalled disk, up to 206
partitions had no primary, and up to 5,976 calls timed out. A rolling restart showed nothing like it.

The first guess was a slow disk, but the sync histograms had no sync above 100 ms. The second was a write that blocked on the
stopped peer's full socket, but the transport never blocks. Goroutine dumps every 250 ms showed the cause: 29 of 39 stacks
in `readEntries` came from `FinishCheckpoint`. With a voter down, every replica retains entries for it, and the checkpoint
read them all back from the WAL, one disk read each, under the shard's lock.

A checkpoint now reads at most 32 entries a shard for rewrites that are not forced. A skipped log pins its segments until
the retention limit, and its lagging member then needs a copy. Three rack losses on 600 machines afterwards had no
error and no stalled healthy node. The other 10 stacks were catch-up reads in `sendEntries`, which still hold the lock,
and a forced rewrite is still unbounded.

## A rack's failover takes 1.0 to 1.5 s, not 1 s

In the slowest run, all 40 nodes were down after at most 0.85 s, and the 2,680 failovers ended at 1.52 s. Meanwhile a
status request waited up to 0.5 s, although the leader averaged 0.24 cores over those 2 s. One untested explanation is
packets again: the verdicts arrive apart, and each gives some 64 nodes their own messages for five phases. Collecting them
for about 25 ms would send each node one message a phase. "A rack's failover under a second" follows that up.

## The run under load on 1,000 one-core machines failed

The core limit and the budget allowed only one core a machine. Every generator talks to every node, which is a million
tunnels; the preload alone saturated them, and up to 12 machines reported missing links. The script then made it worse: it
started the load at a fixed time without checking that the preloads had ended. Of 200,000 ops/s offered, 25,000 to 51,000
succeeded. Timeouts made the manager replace primaries, over 9,000 were missing at one time, and it answered no status
request from 4 s into the run until the end. Whether the cluster recovers by itself from that state was not observed,
because all processes were killed about two minutes later.

The run's checks failed in two ways.

- The checker reported 8 keys of 4 generators without a final read, so their durability is unknown. It found no other
  violation in 68,560 operations and 133,570 configuration numbers.
- The generators counted 3,322 wrong answers, of which 10 messages were kept. All 10 say that a preloaded item is absent.
  Six are keys of one generator whose log shows that its preload had failed at a lower key. Two belong to a machine with
  missing links, and two are near the end of their generators' shares. That fits keys that were never written, but only
  the six are proven, and the data is gone.

The same machines then gave the cold-start and rack-loss times, without load. A repeat should use 2 cores a machine, wait
for every preload, and raise the load in steps. [The overload collapse](overload-collapse.md) has the follow-up.

## A rack's failover under a second

The figure itself was too high by up to a polling interval plus the status request's delay. The status now gives the age of
the last failover, and the collector subtracts it. Three changes then went in, of which only the first was timed apart.

1. One verdict for the whole rack ([failure detection](failure-detection.md)). Detection takes 0.3 s, where it took up to 0.85 s.
2. The leader reconciles 2,048 partitions a step, and a rack marks 14,400, so each node got up to seven messages with seals.
   Orders now wait, for at most 50 ms, until no partition is left to reconcile.
3. FINALIZE and its answer are two of about six packets that a failover costs the leader's machine, and no client waits for
   them. While 64 attempts are in flight, FINALIZE waits for up to 400 ms or for another message to its node.

| Nodes, machines × cores | Load, ops/s | Primaries after | With the leader |
|---|---|---|---|
| 200, 20 × 2, a rack of 10%; original code | 10,000 | 2.4 s, over 4 s | |
| the same, change 1 | 10,000 | 1.7 s, over 4 s | 4.0 s |
| the same, change 1 | 6,000 | 1.6 to 3.1 s (six runs) | |
| 1,000, 50 × 4 | 20,000 | 0.70 s | 1.05 s |
| 1,000, 100 × 4 | 100,000 | 0.78, 0.84 s | |
| the same | 150,000 | 0.95 s | 1.54 s |
| the same | 200,000 | over 4 s | |

The small cluster misled at first. Its machines had 110 failovers each on 2 cores that were already 60% busy, and a failover
costs about 55 segments, so it measured their saturation. Its 2,000 failovers also exceeded the window of 1,600. The 600
separate machines were not measured again.

The extension of probes during congestion has a price. At 200,000 ops/s it delayed the rack's verdict to 1.3 s. During the
repair of a rack, 8 wrong verdicts switched it on, and a second failure was then detected after 1.5 s and missed its 2 s.
On 600 machines with seven times the cores for each node, and without the extension, that took 1.93 s. Pacing the start of a
repair, which begins thousands of copies at once, is the untried remedy.

## A split found watchers that fail together

The first balanced ring ordered the racks by name, so a rack's watchers were all in the next two racks. In the split of 1,000
nodes, 160 were declared dead within a second and the other 240 only by the heartbeat timeout, 2 to 3 s later. Each rank now
has its own order of racks, at the cost of a third subject for some nodes. That change came after the runs on many machines.

## Ten thousand clients

With 100,000 partitions the routing table has 1 MB. The first run, with 200 clients on each machine and during rebalancing,
failed three calls in four. A client asked a further node after 200 ms, then 400 ms, so slow downloads multiplied.

| 300 nodes, 100,000 partitions, 10 machines; alternating | Slowest call |
|---|---|
| 100 clients a machine, hedged downloads | 3.6, 2.3 s |
| 100 clients a machine, one download at a time | 1.5, 1.2 s |
| 200 clients during rebalancing, one download at a time | 10% time out |
| 200 clients, and refreshes spaced by 10 µs a partition | 4.9, 2.3 s |

The last row had far less rebalancing, so it does not isolate that change. At full size, 0.4 to 0.5% of the first calls still
time out. Some errors were timeouts of a name lookup in a local file, which points to starved generators. It was not profiled.

## Rolling restart

The script restarted a batch every 5 s without waiting. Under load some nodes took longer to return, so batches overlapped,
broke quorums and failed 46 calls. A second run waited for each batch: the manager's log shows at most 41 nodes down. Its
machines had to be returned before the collector finished its check, so its calls' results are lost. The run on one machine
uses `keelson node upgrade` itself.

## Method

- A rack fails by SIGSTOP at an agreed time, because a network partition reaches hundreds of machines over many seconds.
  The stopped machines' kernels still acknowledge packets until their buffers fill. The runs with many nodes a machine add
  a routing rule that drops every packet of the nodes' sockets.
- Results go to one collector over HTTP, because a thousand time series and histories are too large to copy back.
- The collector first printed an infinite delay for the second failure of the repair: it expected the nodes that were down
  just before, and those were being removed. The 1.93 s is read from that run's samples, and the analysis is corrected.
- Restarting a killed node failed with "address already in use": a process's main thread is a zombie before its other
  threads have closed its sockets.

## The repair again, on 15 machines

The paced repair ran on 15 machines with 10 nodes each ([repair pacing](repair-pacing.md)). The first attempt is void: a broken `awk` expression made
the script stop and resume its racks at once. The load of the second ended before the repair did. A status about 14 s later showed 248 of 3,600
partitions left, and the machines were returned before it finished.

## Data beyond memory on 15 machines

The goal was 4,000 ops/s on a machine of 2 cores, at a p99 of 20 ms for reads and writes. **It is missed: 1,000 holds.** The target's
1,133 lies between that and 1,300, which does not hold; 1,200 held in one run of 15 s.

Three clusters ran at once, each with 15 nodes of 2 cores in 5 racks, 3 managers and 4 load machines of 6 cores (`--load-shares 4`).
`tracking-large` had 1,000 partitions × 3, preloaded with 4 events a write, and began after a restart with an empty page cache. The network is a
tunnel on the machines' own cores, with a round trip of at least 2 ms, and processors differ by up to a factor of 2. A p99 is that of the
worst load machine, so it overstates the p99 of all calls. Every answer was checked, and none was wrong.

Commit `b3d5e24`, 4.6 million shipments: 4.1 GB a node, 9.8 to 10.2 times its cgroup of 400 MiB, with `--memory 300MiB`. No call failed.

| ops/s a machine | Clients | Runs | Read p99, ms | Write p99, ms | Server CPU, µs/op | Packets/op | Idle CPU |
|--:|--:|---|---|---|--:|--:|--:|
| 1,000 | 256 | 3 × 60 s | 15.9, 15.7, 17.5 | 16.5, 16.3, 18.4 | 298 to 314 | 5.3 | 52% |
| 1,200 | 256 | 15 s | 18.1 | 18.9 | 276 | 5.1 | 47% |
| 1,300 | 256 | 3 × 60 s | 21.1, 25.5, 21.9 | 21.9, 26.1, 22.5 | 256 | 5.1 | 46% |
| 1,500 | 256 | 15 s | 20.2 | 21.5 | 240 | 4.9 | 42% |
| 2,000 | 256 | 15 s | 27.7 | 28.5 | 204 | 4.5 | 36% |
| 4,000 | 256 | 15 s | 88 | 91 | 131 | 3.6 | 23% |
| 1,500 | 32 | 15 s | 20.7 | 21.5 | 243 | 4.4 | 44% |
| 2,000 | 32 | 15 s | 25.0 | 25.7 | 197 | 4.1 | 39% |

At 1,300 the other three load machines had 16 to 20.5 ms; the slow one also ran 5 s behind them.

The other two clusters compare releases on 1.9 million shipments: 1.8 GB a node, 10.3 to 11 times a cgroup of 160 MiB, with
`--memory 120MiB` and 256 clients. They had different machines, so the runs did not alternate.

| ops/s a machine | `b3d5e24`: higher p99, ms | µs/op | Packets/op | `2f99de7`: higher p99, ms | µs/op | Packets/op |
|--:|---|--:|--:|---|--:|--:|
| 300 | | | | 29, 32, 31 | 1,230 to 1,290 | 6.6 |
| 600 | 18, with the preload's merges | 589 | | 37 | 907 | 6.3 |
| 900 | 15 | 361 | 5.3 | 75 | 786 | 6.0 |
| 1,000 | 17, 23, 23 (60 s each) | 342 to 352 | 5.2 | | | |
| 1,200 | 28, 24, 21 | 302 to 333 | 5.0 | 5,341 calls fail | 650 | 7.5 |
| 4,000 | 84, with 32 clients | 146 | 2.8 | | | |

So `2f99de7` holds no measured rate at 20 ms and fails calls at 1,200, where the new engine serves 4,000 without an error. On the smaller
cluster even 1,000 held in only one run of three; its stolen CPU time rose from 2 to 4% in the other two.

The p99 passes 20 ms while the machines are almost half idle, and the p50 is 6 ms at every low rate. In one sample at 1,200 ops/s, the node
used half a core, and the tunnel and the virtual machine's agent together as much; neither is in the CPU column. That suggests queueing in
the tunnels, but it was not traced, and no ordinary network was available. With 32 clients, packets fell by a tenth and the p99 hardly changed.

A network partition then cut off one rack, without the manager leader. Each row is one run, and every written shipment was read back.

| Build; cgroup | ops/s a machine | Affected calls | Succeeded within 2 s | Slowest | Failed calls in all |
|---|--:|--:|--:|--:|--:|
| `b3d5e24`; 400 MiB | 1,300 | 3,941 | all | 0.53 s | 0 |
| `b3d5e24`; 400 MiB | 4,000 | 12,013 | **99.86%** | 3.6 s | 0 |
| `b3d5e24`; 160 MiB | 1,000 | 3,150 | all | 0.57 s | 0 |
| `b3d5e24`; 160 MiB | 4,000 | 12,129 | **99.77%** | 11 failed | 15,173 |
| `2f99de7`; 160 MiB | 600 | 1,784 | all | 0.61 s | 0 |

At 4,000 the 12 survivors get 5,000 ops/s each, and the goal of 99.9% is missed. On the smaller cluster, the first error of every load machine
was the overload of the same node. The manager declared no healthy node dead in either run at 4,000.

Mistakes of the method:

- The benchmark's `packets` line counts all TCP segments of a machine, the tunnel's own included, and printed 10 to 27 an operation.
  The tables use the sent packets of the cluster's interface on all 22 machines instead, sampled each second.
- The first minute after the preload merged 7 to 16 KB an operation, against 1.4 later. Only the runs at 600 and the first at 1,200 on the smaller cluster are of that minute.
- No run was longer than 60 s, so none shows a steady state of merges.

[Packets on small machines](packets.md) traces this tail, and [the rehearsal](scale-rehearsal.md) has later runs on 50 and 200 machines.
