# Do overload control and balancing hold on real machines?

## Question

The [run on 200 machines](scale-rehearsal.md) failed calls for two reasons: the slowest machines ran out of CPU time, and the calls that had waited for a heal arrived at once.
[Load balancing](load-balancing.md) and [overload control](saturated-links.md) were built against both, and were tested only on one machine, with CPU quotas and shaped links.
One machine cannot show how their verdicts behave when processors differ by a factor of 2, the host steals time, and every packet costs CPU time in a tunnel. A wrong verdict
there moves primaries or refuses calls under a load that the earlier code carried.

Fifty machines are the smallest size with an earlier run to compare with. Ten processes on one machine passed the same phases first, without a failed call.

## Results

One run of `scale machine` at commit `b2247be0`: 50 machines of 2 cores in 10 racks, 1,410 ops/s and 2.5 GB each, and a timeout of 5 s. The managers had 2 cores too.
The hosts were fuller than in the earlier run: the median machine lost 9 to 16% of its time to its host, and the worst 49 to 67%, against 3% and 14%. So latencies do not compare.

| Phase | Earlier run | This run |
|---|---|---|
| 2,200 ops/s a node for 15 s: failed calls | 303 | 0, and 2 at 1,000 ops/s |
| `steady`: failed calls; write p99 | 0 in 60 s; 44 ms | **69** in 90 s, 68 of them in the first 30 s; 157 ms |
| Primaries after a rack's loss; with the leader | 0.51 s; 0.55 s | 0.57 s; 0.88 s |
| Failed calls in those two phases | | **42**, none of them affected by the fault; 0 |
| Upgrade: duration; failed calls | 102 s; 0 | 274 s; **66** |
| Primaries after the split's heal; failed calls in the next 5 s, and later | 1.8 s; 11,025 and 0 | 0.87 s; 23,143 and 0 |
| Repair: duration; failed calls; p99, times the usual | 69 s; 0; 2.7 | 72 s; **5,128**; 2.7 |

No answer was wrong, no history had a violation, and the ledger was exact. No healthy node was declared dead in the phases with a lost rack or a split.

Balancing did what it was built for. Every change of a weight that was read named the CPU, and the errors of `steady` ended once the worst node had the weight 0.
It needs about 10 s, though, and the host's interference moves from machine to machine.

## Calls were refused long before their timeout

Outside the split, every printed error was the client's own refusal behind a queue that was 625 ms old, an eighth of the timeout. Until the repair, no call that was sent took 2 s.
The rule bounds the backlog of a lasting overload, but a starved machine fills that queue for one or two seconds at a time.

| Option | Result |
|---|---|
| Always wait for half of the timeout | In the model of a link, calls still failed over 3 s after an overload had ended, in 5 of 8 cases |
| Newest first, once the queue is old | Not built. After a stall of 1 s, with 30% of spare capacity, the oldest calls would wait for 4 s |
| **Refuse early only after a call has waited for half of its timeout in vain** (`retry.WaitPolicy`) | Chosen. The model's recovery tests pass unchanged, and a step of the round trip to 500 ms no longer fails calls |

Both rules then ran at the same time against the same servers, each in 25 generators, at 2,200 ops/s a node on 0.7 GB, so that the hosts' noise was equal for both:

| Three phases of 40 s, with 2.2 million calls for each rule | Earlier rule | `WaitPolicy` |
|---|---|---|
| Failed calls | 171, 347, 140 | 0, 0, 0 |
| Calls that succeeded after more than 2 s | 13, 0, 0 | 8, 11, 2 |

The cost is that the first calls of a lasting overload fail after half of their timeout instead of at once. The comparison favors the new rule slightly, because the other half's refusals relieved the nodes.
The repair was not repeated. Its errors named machines that were short of CPU time before it began, so copies must yield on such a node.

The two runs took 51 core-hours.

## Second question

Do the steady load and the repair fail no call with the longer wait, copies that pause on an overloaded node, and the new event loop? The starved machines that caused those failures exist only on real hosts.
And does the [WAL with one sync](one-sync.md) lose nothing when a real kernel's unsynced writes are dropped? So far only a model of a disk and a FUSE file system have tested it. That needs three servers and a client.

One run at commit `7a7887b2`, with the first run's load and similar hosts: the median machine lost 10 to 11% of its time, and the worst 62 to 64%. **No call failed.** The upgrade and the split were not repeated.

| Phase | First run | This run |
|---|---|---|
| `steady`: failed calls; write p99 | 69 in 90 s; 157 ms | 0 in 120 s; 139 ms |
| Primaries after the loss of a rack with the leader | 0.88 s | 0.70 s |
| Repair: failed calls; duration; p99, times the usual | 5,128; 72 s; 2.7 | 0; 78 s; **2.3** |
| Primaries after the further loss in the repair | 0.66 s | **1.07 s** |

The slowest call of the repair took 4.8 s of its 5 s, so a larger cluster may well fail some. The nodes had 2.1 GB instead of 2.5, and the run does not separate the three changes.

Three further machines each ran a node and a manager member under `keelson verify -d 210s --rate 3000 --keys 64 --workflows 16 --value-size 1500`. All three lost power at once 6 times, and one of them 9 times, on recycled
segments with stamps. The 571,092 operations and 54,807 deliveries had no violation, and no server logged a warning. That power loss drops the page cache, but keeps direct writes, tears no block and is no reboot. So it tests
the unsynced end and the files beside the WAL; only the simulated disks test a torn batch.

This run took 22 core-hours.

## Calls after a heal

In a third run, 13,380 calls that started after the split's heal still failed, on machines with spare time. The calls of the outage's last 5 s resume with little time left. They ran out of their wait at once,
which `WaitPolicy` took for a lasting overload, and it then refused new calls.

Four of 6 local nodes were paused for 9 s at half of their capacity, with the old and the new client side by side, three times for each row:

| Client | Failed calls that started after the heal | The same with the old client | Failed calls from 5 s before the heal on |
|---|---|---|---|
| Resumed calls prove no overload | 1,221; 373; 0 | 758; 2,618; 1,020 | 4,500 to 7,000, against 11,400 to 12,200 |
| And a new call passes them after a quarter of its timeout (chosen) | 192; 5; 267 | 3,869; 2,389; 2,628 | 6,200 to 7,700, against 10,400 to 12,800 |

At 70 to 75% of the capacity, the first rule alone gained little: 6,800 to 8,300 against 6,800 to 9,100. New calls never pass in a lasting overload, whose queue stays at an eighth of the timeout, so resumed ones cannot starve.

On 50 machines with worse hosts, 3,288 calls then failed in the 8 s after the heal, at 220 to 830 a second. Their cause was not traced. The likely one is that the burst leaves a backlog on a few slow nodes,
which takes the clients' windows below one call (`TestBacklogAfterOutageFailsNoCall`).
