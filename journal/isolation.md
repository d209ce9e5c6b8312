# Isolation on a node: log, descriptors, tables, slow disks and retries

Each fault below was reproduced before its fix, by the test or benchmark that is named. The figures are from 5 cores of a VM
with a load average of 40 to 130.

## The log

With a full pipe behind stderr, no process became ready, because `slog` writes under a mutex in the caller's goroutine. A closed pipe
ends a Go process with SIGPIPE. Test: `TestClusterFailsOverWithFullAndClosedLogPipes`.

Lines now go to a queue of 1 MiB, which one goroutine writes. Further lines are dropped, and a later line counts them. The last error
message takes the same path, because a failed process that cannot exit keeps its ports. An exit or a re-execution waits 1 s for the queue.

- Rejected: `O_NONBLOCK` on stderr. The flag is shared with every process that has the pipe, and does nothing for a file.
- Cost: SIGKILL or a panic loses the lines in the queue. The runtime writes a panic's trace itself, so with a full pipe that process
  hangs, and is replaced like a paused one.

## Descriptors

The limits of 16,384 native and 4,096 HTTP connections ignored the limit on open files. Under `ulimit -n 256`, 230 idle clients
took every descriptor. `descriptors.Budget` now derives all limits from it. Test: `TestIdleConnectionsLeaveDescriptorsForStoragePeersAndProbes`.

A lower limit alone would make `/healthz` hang sooner, because further HTTP connections waited in the backlog. A new connection now
replaces the one that has been idle longest, and calls can hold only 7/8 of them. A separate port for probes would have changed every deployment.

A silent native connection kept its handshake slot for 500 ms, so under a limit of 1,024 a flood of them passed at 128 a second
and delayed a peer that had to reconnect. The 500 ms now include its time in the backlog, from `TCP_INFO` (`TestSilentConnectionsDelayPeerByOneGracePeriod`).
A connection that sends part of a handshake still gets them in full, because in the backlog it looks like a peer's. Idle native clients keep their slots for 2 to 4 minutes, during which new clients are refused.

## Tables

table-fairness.md has the design that replaced this one.

A shard had one queue, shed by one age. Each table now has its own, and the one that has cost least runs next.

Measured time alone cannot work for scans. A large page is read after its confirmation, outside the request's time slice, and the socket write is later
still. The dispatcher therefore also estimates 1 ns for each byte of the table's recent requests and responses. While another table has used the node in the last
second, a table pauses so that this cost is at most half of the shard's part of a core. A node with one table never pauses.

`BenchmarkTableBesideScans`: a put and a get in a loop, while 8 clients scan 4 MiB pages of one partition of another table on the same
primary. Three nodes with one core each, tmpfs, alternating runs of 3 s.

| Build | Scanners | p50, ms | p99, ms | Pages/s |
|---|---|---|---|---|
| Before | 0 | 0.7, 0.7, 0.9 | 3.0, 4.7, 4.4 | |
| Before | 8 | 37, 49, 35 | 87, 117, 76 | 171, 147, 175 |
| After | 0 | 0.9, 1.0, 1.0 | 5.9, 4.8, 3.5 | |
| After | 8 | 1.3, 1.1, 1.0 | 11.3, 8.3, 10.5 | 34, 34, 32 |

- The p99 is 1.7 to 3 times that without scans, and misses the goal of 2 in one run: a page is not preemptible. Shorter pages under contention
  were rejected, because whether a range is one snapshot would then depend on other tables.
- The scans lose four fifths of their rate although the other table is light. Their one partition is in one of 4 shards, and gets an eighth of the core.
- The cost of a byte is a constant. In an earlier series, in which other tests saturated the same cores and a page took 20 to 70 ms, the p50 was 111, 103
  and 71 ms before, and 9, 4 and 86 after.
- On `tracking` with one table at 10,000 ops/s, the new functions had 2 of 483 samples of a node's profile. Throughput was not compared.
- Wrong first design: the estimate was the average size times the requests of a time slice. One page before 64 small gets would have paused their
  table for half a second. The charge is now at most that of one average request, or 1 ms.

## Slow disks

**A write waits for its primary's own sync.** The protocol does not need that: `advanceCommit` commits with any quorum, also one without
the primary. But `applyCommitted` stops at the durable index, so that the store is never ahead of the log after a crash, and the response follows the
application. Responding earlier needs reads that see committed entries which are not applied, or a write-back that waits for the log. Neither was built.
The backlog of a slow primary would also still shed its writes.

So the primaries move. A heartbeat carries the shortest of the last 3 syncs, and is sent at once when that has doubled or halved. The manager compares a
node with the other voters of its partitions, which write the same data; the cluster's median would blame the three nodes of a hot partition for
being busier than idle ones. Peers without recent syncs do not count. The verdict needs 150 ms, a factor of 4, and 300 ms in which the peers can report too. A primary
moves only if a quorum of its partition is fast, and the node gets primaries back after the backoff of a stalled one.

With 300 ms added to each sync, the node kept its primaries for the 30 s of `TestSlowDiskLosesItsPrimariesAndKeepsItsVote`, and now loses them in 1.6 s (one run).
The three syncs take 0.9 s of that, so syncs of 500 ms left no margin. Two syncs now suffice once they have taken 600 ms together, and the second counts while
it runs. With 500 ms added, the primaries moved in 1.91 s in each of three runs before, and in 1.07, 1.22 and 1.31 s in the alternating runs after.

## Retries in an outage

Each waiting call had its own backoff of at most 200 ms. Now one call of a partition passes a gate after each backoff. All follow if it gets an answer,
or none for 100 ms, as a workflow call may. `CODE_UNAVAILABLE` can also mean a damaged range of keys, so after it a call waits at the gate for at most 1 s.

In `TestRetriesInOutageDoNotGrowWithWaitingCalls`, 1,000 calls were refused 12,700 times in an outage of 1 s, and are now refused 1,013 times.
The cost still grows with the partitions that have waiting calls, each of which has its own probe and locate requests. The retries after an overload are unchanged (overload.md).
