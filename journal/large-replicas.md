# Replicas of 20 GB

Nobody had split or rebuilt a partition of the size that the user has. Smaller ones had shown refused writes, a `move-primary` that "did not catch up within 5s", and copies at a
fifth of the disk's rate. A build with a log line for each step of each chunk, and the nodes' metrics of every second, found the causes below.

All figures are from one machine with 32 cores, whose load average was 150 to 600 from other jobs. Where a run had 9 cores to itself, it still shared the disk and the host.

## Writes refused with "too many writes wait for replication"

That message covers three conditions. The guesses were a follower that lags while it merges, and a refusal where waiting would be right. The first was half true.

**The runs of a large partition piled up.** From 96 runs on a node refuses writes. A merge into the base run goes slice by slice, and removes no run before its last slice. It had
precedence for the only slot of large merges, so the runs of about 150 MB that the urgent merges leave were never merged with each other. In a bulk load of 18,700 MiB, the lowest count of the
node on the disk rose from 37 to over 70, and the load fell to 4 to 20 MB/s. A partition that is behind now merges its small runs first, unless a merge has lacked space.

`TestSlicesOfBaseRunDoNotCongestBulkLoad` is a deterministic model of that load, in which nothing is refused. These runs had 32 rows in a commit:

| Speed of a merge, times that of the load | 2 | 2.5 | 3 | 4 | 6 | 10 |
|---|---|---|---|---|---|---|
| Most runs, before | 151 | 213 | 162 | 141 | 87 | 108 |
| Most runs, after | 87 | 80 | 75 | 62 | 54 | 50 |
| Bytes merged for a byte, before; after | 1.9; 1.8 | 2.1; 2.1 | 2.4; 2.3 | 2.7; 2.7 | 3.1; 3.1 | 3.4; 3.3 |

**A secondary's runs have no limit.** Only the primary's count slows a load. With the fix, a secondary on the busy disk still reached over 160 runs beside two nodes on tmpfs, and its node
then refused writes to its own primaries for 6 s. In a faster load it reached 530. Its merges, which wait for each read of 128 KiB, were hardly faster than its flushes. That is not fixed, and it
[failed a call in a split of 20 GB](split-node.md#measurements), which made such a secondary a primary. If the secondary refused entries instead, all its partitions would lag. Two remedies are untried:
a secondary reports its congestion so that the primary slows the load, or a congested node admits writes at a low rate instead of none. [A later fix](bugs/bulk-load-outruns-merges.md) combines them.

**A follower that had left the primary's cache barely gained.** It got 64 entries for each read of the WAL, and 512 KiB for each round trip with a sync: about 50,000 entries or 50 MB a second.
In one bulk load a follower ended over 1.5 GB behind, and each delay of the other one was then a delay of the partition. A read now takes up to 1,024 adjacent entries, and the window grows to 4 MiB while
acknowledgements take under 50 ms. A fixed large window was rejected on paper: on a slow disk, the follower's other partitions would wait behind it.

One partition took 40,000 writes a second on tmpfs, and a follower was paused for 3 s. Three alternating runs, on 9 cores of their own:

| | Before | After |
|---|---|---|
| Lag after the pause, in entries | 120,000 in each | 115,000 to 118,000 |
| Then | 116,000, 136,000 and 109,000 after 9 s | under 1,000 after 1.2, 0.6 and 0.6 s |
| p99 of the writes, in ms | 94, 60, 33 | 44, 67, 62 |

With 10,000 writes of 4 KB a second on the disk, one run each took 10.8 s and 1.7 s. The failed `move-primary` itself was not reproduced; a target that lags like this would cause it.

## Copies

| Cause | Change |
|---|---|
| Each chunk froze the source's memtable, so 60 to 95 of 100 chunks added a run | The snapshot ends with the extent, and copies the few rows of that range. 2 to 6 of 100 add one |
| Each chunk froze the receiver's too: 64 runs for 100 chunks | It applies the log every 100 ms: 11 |
| The source read one chunk at a time, because it announced a chunk's end only afterwards | It announces the extent's end first, and four requests can be outstanding. A source at its rate announces nothing, so a slow copy has no bursts |
| An overlay took 35 ms from a busy disk, in reads that began at 16 KiB for each of 14 runs | Reads of up to 512 KiB. The gain was not measured |
| Each commit compared the keys of all segments, under the engine's mutex | Binary searches. With 8,000 segments, three alternating runs of `BenchmarkCommitToLargePartition` took 15, 22 and 21 ms a chunk before, and 10, 3.2 and 3.0 after. At a quieter time one run each gave 3.1 and 1.3 |
| Half a second of shedding stopped a copy for 10 s: the chunks in flight were charged at 8 MiB/s on top of the pause | They are charged during the pause |
| After two slow periods at its start, a rate took 14 s from 17 to 500 MB/s | It doubles again after 6 s without a decrease |

The first version of the first change did nothing, which only the trace showed: the check for session records was true for any range of several partition keys.
The changes' effects on the rate were not measured one by one.

### Where the time of a rebuild goes

This is one run of `bench/cmd/rebuild --size-mib 19100 --baseline 45s` at commit `f2d1efeb`, with the log lines. Both sources were on tmpfs, and the new replica on the shared disk. All processes had 9 cores.
The source was killed after 21 s and was down for 10 s, which took the quorum. **No call failed while its partition had a quorum.** The writes' p99 was 32 ms before the copy, 17 ms until that failure,
893 ms in the second after the return, and 22 ms afterwards.

| | |
|---|---|
| Duration | 54 s for 20,440 MB: **379 MB/s**. Half had arrived after 28 s, and 90% after 48 s, so there is no tail |
| Limit | 37 to 73 s. Direct writes of 1 MiB reached 313 MB/s before the preload, and 281, 329 and 546 just after the run. At other times the disk gave 720 to 830, which would be 25 to 28 s |

| A chunk of 4.6 MB | Mean, ms | Share of the duration |
|---|---|---|
| Source reads and verifies the extent | 3.1; 2.8 on the second source | 23 to 25% of a thread |
| Source merges and encodes the overlay, of 1.25 MB; of 0.19 MB on the second source | 3.2; 0.4 | 24%; 4% |
| Source waits for a thread and for its shard | 1.4; 1.5 | |
| From the request to the arrival, with up to four outstanding | 20 | |
| Receiver writes the chunk and installs it, one at a time | 10.8 | **90%** |
| Receiver writes its memtables | | 3% |
| Receiver's writer is idle: the start at 32 MiB/s, the change of the source, and the rest | | 7% |

The receiver used 1.0 to 1.6 cores and a source 0.9 to 1.3, the requests included. The rate's controller delayed almost no chunk. **The receiver's one writer is the limit now.** It issues one write of up to 1 MiB at a time,
and installs each chunk between two writes, which still visits every segment. A MB took it 2.0 ms in the first fifth of the copy and 2.8 in the last; the disk's share of that rise is unknown.
The goal of 70% of the disk is met against its rates around the run, and missed against those of a quieter time. A disk of its own would settle that.

Before the changes, single runs of 4 GB copied 275 MB/s on tmpfs alone, and with some of them 148 and 201 MB/s to the disk. The machine was busier then, so these show no gain by themselves.

The first run at this size measured nothing, because its partition split by size. The benchmark now turns that off.

### Nodes with one core

These are the [four nodes](stored-extents-in-copies.md#measurements) with 24 partitions of 59 MB. **Both goals are still missed**, and the runs did not alternate.

| MB/s a receiving node | Before, on shared cores | After, on 9 cores of their own | Goal |
|---|---|---|---|
| Idle, removed node | 45, 68 | 66 | 400 |
| Idle, added node | 187, 190 | 269 | 400 |
| Under load, removed node | 88, 14 | 38, and on tmpfs 64, 43, 64, 18 | 100 |
| p99 of that repair, times the usual | 15 in the second | 2.3, and 2.7, 2.3, 2.6, 9.3 | 2 |
| Under load, added node | 181 in the first | 147, and 129, 145, 135, 61 | 100 |

A profile of one node in the idle repair, before the changes, which do not alter these costs:

| Share of the time | |
|---|---|
| Idle: waits for the disk, for a peer or for a core | 36% |
| Merges and encodes rows for a chunk | 16% |
| Merges that the preload has left | 15% |
| Receives and sends | 12% |
| Verifies | 5% |
| Reads and writes extents | 7% |
| The rest | 9% |

That is 9 ms of processor time for each MB that the node both sends and receives, where 400 MB/s allows 2.5. A stored extent takes the source 1.1 ms for each MB, and rows about 12.
Just after the preload 40% of the chunks are rows, because the small runs are about as large as the base run. A steady partition has overlays of up to half of it.
**So the encoding of rows stands in the way first.** Sending the blocks of small runs as they are would remove it, but needs filters that can be cut. Even without rows and merges,
3.5 ms would remain, half of it for sockets and for the copy that each side makes of a frame.
Under load, the requests take 0.35 to 0.4 of the core, and 100 MB/s would take at least 0.45 more. The controller stops well before that, at its target for the p99.

[Later work](slices-in-copies.md) removed that encoding.

**A lower priority did not help.** The threads that encode chunks got a time slice of 20 ms, so that Linux lets any other thread preempt them. The four runs on tmpfs above alternated: 64 and 64 MB/s without it, and
43 and 18 with it. The usual p99 was 8 to 13 ms even there, so noise may hide a gain. The commit "Give the threads of large loads a long time slice" has the code.

**Starved nodes.** With 0.2 cores a node, fully used, a repair of 200 MB failed no call before or after the changes, at 2,500 and at 4,500 ops/s. At the latter it took 23 s and 17 s, with a p99 of 243 and 305 ms.
