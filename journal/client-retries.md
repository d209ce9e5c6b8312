# How a client finds a new primary without a retry storm

All figures are from a 32-core AMD EPYC VM that other jobs kept busy (load average 30 to 350). They compare alternating
runs, and are not peak figures.

## Problem

A silent primary sends no error, and routing updates can lag. The client must find the successor within a small part of
the failover time. But every mechanism that reacts to slowness adds load when the cause is overload.

## Design

- An attempt is resent only after a refusal, a closed connection, or a hint with a higher number. No timeout resends it,
  so a slow node gets no duplicates.
- While operations wait, one search per partition sends `locate` to the other replicas, at an eighth of the time waited.
- Routing is fetched on demand: after a hint, during a search, or for an unknown table. An idle client causes no load.
- Retries after `CODE_OVERLOADED` draw on a token bucket per client.

## Wrong guess: start the search after 30 ms

The first version searched after 30 ms of silence on a connection, and also when a dial took that long. The argument was
that an overloaded node still delivers some responses, so its connection is not silent. That holds for a connection with
many calls. `tracking` has 256 clients on 15 nodes and about one call per connection, so every 30 ms pause looked like a
dead node. Each waiting call started a search, which dialled and asked three replicas, which lengthened the pause. The
limit of one locate round per millisecond was per client, so it never applied.

`keelson bench -w tracking --keys 2000 --rate 4000 -d 4s`, 15 nodes on 4 cores, generator on 2, three runs each:

| Client | Completed ops/s | Read p50, ms | Generator CPU, s |
|---|---|---|---|
| 30 ms; a timer per connection | 1,008 / 1,223 / 2,156 | 5,112 / 4,260 / 2,949 | 7.4 / 7.4 / 6.6 |
| 200 ms; 4 polling searches per node; one timer per process | 4,247 / 4,003 / 3,940 | 195 / 33 / 78 | 3.6 / 3.7 / 3.8 |

The three changes were measured only together. In the old profile, the searches were 23% of the generator's CPU, more than
the operations themselves (17%). The early start could never gain anything: the manager needs over 250 ms to declare a
silent node dead. A connection reset still starts the search at once.

## Overload

The token bucket alone did not preserve goodput; [overload.md](overload.md) has the limit that was added to it.

| Option | Result |
|---|---|
| Exponential backoff alone | On paper: in an open loop the waiting operations accumulate until their deadline, so retries grow with the duration of the overload. |
| Fail at once when the bucket is empty, as gRPC does | On paper: a short burst in a closed loop becomes errors. |
| Wait for a token, and fail only if there is none after 1 s (chosen) | The backlog at the end of an overload is at most 1 s old. |

With 2,000 callers on one client and nodes that refuse everything for 30 s, the nodes saw 3,532 attempts.

The bucket is per client, so thousands of separate clients are limited only by their backoff. `TestClientStartStorm`
starts 2,000 at once, each with two writes of 48 KiB to one partition:

| Run | Finished after | Shed attempts | Reconfigurations | Recovery of other traffic |
|---|---|---|---|---|
| Load average about 100 | 4.8 / 2.7 s | 12,914 / 4,018 | 0 / 0 | 81 / 123 ms |
| Load average about 500 | 6.2 / 4.1 / 7.8 s | 52,569 / 28,772 / 58,470 | 0 / 3 / 3 | 296 / 105 / 164 ms |

With the test and its cluster on two cores, it did not finish in 30 s. Dials timed out in the overloaded client process, each
had started up to five connections, and their retries sustained the overload.

| Two cores of a busy machine | Result | Dials |
|---|---|---|
| No bound, 3 runs | failed | 88,000 to 195,000 |
| No further attempt while the dial's timer fires late, 2 runs | failed | 156,000 and 170,000 |
| At most 32 concurrent dials to one address in a process (chosen), 4 runs | 17, 18 and 20 s; failed once, beside another test package | 4,700 to 6,900 |

The bound helps only where one process holds many clients, such as a load generator, and it left the cause in place. In a
profile the writes were 5% of the process's CPU time. Most of the rest was searches: a call that waited for 200 ms polled
the replicas 20 times and fetched the routing 18 times before its deadline, which made the other calls wait. A search now
waits for the first answer of a round, and adds eight times the part of its latency above 10 ms to the next delay. It
fetches routing at intervals of half its age. A failover on idle processors has latencies below 10 ms, and polls as before.

| Two quiet cores, tmpfs | Finished after, s | Failed calls |
|---|---|---|
| Before, 8 runs | 8.7 to 11.9 | 3,296 to 5,079 |
| Searches back off (16 times the part above 5 ms), 1 run | 6.3 | 2,192 |
| And the changes for slow disks | 5.8 / 4.0 | 1,116 / 1,272 |
| The same, 8 times the part above 10 ms (chosen) | 7.5 / 2.9 | 1,970 / 848 |

The same storm on disks with 200 ms syncs is in [overload.md](overload.md).

## Ten thousand clients on four cores

`scale local -s client-storm --rate 3000` starts 10,000 clients against 600 nodes with 40,000 partitions. On four cores they never
recovered, and the profile had two causes.

1. Decoding the routing table was half of the CPU time, and a new client reads a few routes. The table now stays packed, in blocks of 16.
   Receiving one of 100,000 partitions went from 9.6 to 1.2 ms. A fixed-width format needs no blocks, but doubles the bytes. A malformed block
   now reads as no route, where the update used to be refused.
2. A slow dial started a search, which dialled the other replicas, and a second connection attempt. Go runs a goroutine that a timer wakes
   before those that the network has woken, so timers stay punctual while answers wait. That is why "the timer fires late" failed
   above. These timeouts now yield once, and wait eight times as long as that took.

| Client, one run each | Generator processes | Failed calls of 48,000 in 16 s |
|---|---|---|
| Before | 4 | 46,383 |
| Dial delays only | 4 | 31,803 |
| Packed table only | 4 | 39,139 |
| Both | 4 | 0; normal after 8 s |
| Before | 16 | 48,039 |
| Both | 16 | 12,250; normal after about 15 s |

With four processes, the limit of 20,000 open files may have added to the failures; it ended the final reads of the "Both" run. With 16 processes on
4 cores, the wait is in the kernel's run queue, which a yield does not measure. With 12 cores no call fails.
