# The last promise check of 0.6.0

An independent test ran the unchanged programs as separate processes, with three manager members, 3 to 6 nodes and two Go workers. It recorded every attempt of its clients
over the Go client, JSON and gRPC batches, and checked the record against the brief and [the guarantees](../docs/guarantees.md). The load and the checker are those of an earlier
independent test, reviewed and extended, and share no code with `keelson verify`.

The commit was `175709b7`. Runs marked * used `c0e685dc`, which has the fix below and a change of `partition describe`. All runs shared five cores with each other and with a CI run.

## Results

No run lost an acknowledged write or gave a wrong answer to a read, a write or a workflow call. There was one bug and one observation:

- **`finalize-upgrade` reported success without finalizing** while the manager's leader ran 0.5.0. It printed "The cluster has version 5" and exited with 0, in 3 of 3 runs, and was refused
  if the old member was a follower. [It is fixed](bugs/finalization-succeeded-with-old-leader.md): at `c0e685dc` both cases exit with 4.
- **A backlog of messages delays the plain reads of its table by seconds** on nodes that lack CPU time. While about 80,000 messages ran after a node's power loss, four sequential clients fell from over 1,000 operations a second
  to under 10, and a scan page took up to 13.4 s. Without a server fault, a get took up to 6.8 s in that table, and 0.4 s in another. The nodes shed requests, and no call failed. No document bounds this latency.

## Runs

A power loss shuts the server's XFS file system down without a flush, and changes its boot ID. A snapshot or a clone is a copy of that volume's image.

| Run | Faults | Applied writes | Reads | Steps | Result |
|---|---|---|---|---|---|
| Mixed faults and splits, two at a time | 36 | 25,594 | 44,287 | 23,275 | [Harness error](#errors-of-the-harness) |
| The same with power losses, a manager rebuild, wrong clocks and backups | 50 | 23,159 | 39,812 | 23,061 | Passes |
| Empty, old, full and damaged disks, snapshots, power losses, a rebuild, splits | 33 | 19,870 | 32,854 | 22,665 | Passes |
| One of three voters dead for 155 s, beside faults of the other nodes and the manager | 23 | 15,314 | 24,744 | 17,092 | Passes |
| Two of five voters, and mostly a manager member, impaired until all keys serve | 12 | 9,303 | 13,701 | 14,549 | Passes |
| A snapshot restored beside a lagging and a silent voter, and kills of the leader | 22 | 8,421 | 13,639 | 11,054 | Passes |
| The same with the manager cut off until the restore, and 26 s of silence * | 3 | 10,254 | 16,236 | 17,975 | Passes |
| A clone beside its original, which is cut off with a quorum | 11 | 9,274 | 13,931 | 11,593 | Passes |
| Upgrade from `e52fa8eb`, rollback, upgrade and finalization, under faults | 29 | 21,428 | 36,573 | 26,161 | Passes |
| Upgrade and finalization with one of five voters dead throughout | 44 | 13,190 | 20,721 | 17,301 | Passes |
| Upgrade and finalization with empty and old disks * | 20 | 14,783 | 24,211 | 19,024 | [Harness error](#errors-of-the-harness) |
| Its repeat * | 15 | 12,827 | 21,359 | 16,078 | Passes |
| Its repeat with ten times the purges * | 21 | 15,984 | 25,770 | 20,689 | Passes |
| 600 partitions on six nodes, with network splits and kills of all servers | 19 | 25,094 | 31,038 | 85,866 | Passes |
| Usual backlog: no worker or consumer for 12 s, about 7,000 messages | 1 | 9,956 | 12,021 | 61,578 | Passes |
| Ten times that: 120 s, over 73,000 messages and 78,000 writes | 1 | 79,726 | 97,171 | 225,897 | Passes |
| About 80,000 messages in 35 s | 1 | 29,740 | 36,704 | 291,249 | Passes |
| The same without a server fault | 0 | 10,055 | 12,392 | 252,957 | Passes |

The upgrades used clients and workers of 0.5.0. The backlogs' fault is a power loss of a node and the manager's leader, 1 s after the workers' return. All keys accepted writes again within 3.7 s.
The last five runs check each answer against an exact model as it arrives, and keep no record.

The 13 records have 907,115 attempts, with 199,401 applied writes, 327,838 successful reads, 240,517 steps, 692,788 changes of the feed and 8,768 probes of a minority.
The other five runs add 154,571 writes, 189,326 reads and 917,547 steps.

The 341 faults were 118 kills or stops, 89 network faults, 41 pauses, 30 reboots or power losses, 13 snapshots, 12 old disks, 10 empty disks, 8 clones, 12 lasting impairments,
3 clock steps, 2 manager rebuilds, 2 nearly full disks and 1 corruption of run files. A fault can hit several processes. Splits, moves, drains, changes of the replica count and backups ran beside them.

## Promises

| Promise | Check |
|---|---|
| An acknowledged write is durable (guarantee 1) | Each write puts a marker, whose version the final scan must show. Keys that are purged have none |
| Linearizability, atomic and conditional writes, counters, rising versions (2) | Each get, scan page and failed condition must match a state of its key's log, in real-time order. Not compared: the order between keys of one partition |
| A request executes at most once, and an error states its outcome | Resends, also concurrent and late ones, must have one result. Nothing reported as not applied may appear |
| One primary and member list for each configuration number (2) | Samples of `DescribePartition`, which show only the manager's view |
| One activation commits effects (3) | Each step emits its record. Steps have no gap or repeat, activation numbers do not fall, and every delivery belongs to a committed step |
| A side without a quorum refuses (4) | Gets and writes through one or two cut-off nodes, and through the original of a clone, must all fail |
| A primary within 30 s (5) | Writes to 96 or 200 keys after or during each fault, in the runs with the dead voter, the impaired voters, 600 partitions and backlogs. The longest was 20.6 s, after power losses of nodes and the manager, as documented. Otherwise only after the last fault |
| An old, empty or damaged disk never votes (6) | By its consequences: no loss or stale read, and full redundancy without an operator |
| Intact disks cause no quarantine, and no server exits (7) | The final status and the processes' exits. Not checked: when obsolete copies are deleted |
| One idempotency key names one effect, and an acknowledged message runs or is a dead letter (8) | All deliveries of a key are compared, and each message is followed to its step. Not checked: business keys, keys after a restore |
| Message order, timers, requests with a reply, history, cancellation, paused tables | Compared with the steps' records. Times have a tolerance of 100 ms, or 30 ms in the exact model |
| The change feed has no silent gap (9) | Each applied write must arrive with its mutations, first in order, and nothing else. A purged change is tolerated for 10 s after its purge |
| Expiry and purges | No item is absent early, present late or returns. Not checked: erasure from disks |
| Splits change nothing | All of the above across them, with page tokens, `ScanTable` and `List` |
| A backup has all that was acknowledged before it | Backups from during the faults were restored. Each key must have a prefix of its writes that includes those. Not checked: workflows, schedules, S3, encryption |
| Rolling upgrade, rollback and finalization | All of the above across the documented steps. Not checked: upgrades from 0.4.0, migrations |
| A wrong clock on one server moves no time | Three steps, with the checks of timers and expiry. Not checked: most clocks wrong, suspends |
| The brief's scale: 6,000 reconfigurations at once, a 20 GB copy, 30,000 duplicates | **Not checked.** The largest run had 600 partitions and 4,096 workflows |
| Forced recovery, `node remove`, `table drop`, zones, balance, quotas, size and memory limits | **Not checked** |
| TLS, roles and audit; Python, TypeScript and Java; import, exit codes, metrics, deployment files; speed | **Not checked** |

The README's known issues were not provoked.

## The checkers can fail

- All 30 violations that were planted in correct records were reported, one at a time. They include a stale read, a lost write, a step that ran twice, an early timer, a missing change and an incomplete backup.
- All 5 planted in the exact model were reported, and the same run passes without them.
- On 0.5.0, the snapshot with the manager cut off gave 12 lost writes, 50 reads that are not linearizable and 14 messages, calls or timers that ran twice. On 0.6.0 it gives none.
  Without that cut, one restore after a lag of 4 s lost nothing on 0.5.0 either, so the run without it says little about [the witness](witness.md).

The review of the inherited checker added the probes of a minority, the samples of configurations, the final quarantine count, the backups, the 30 s beside a dead voter and a minimum size of the record.
It had allowed 40 s beside impaired voters, and counted skipped faults.

## Errors of the harness

Two runs reported missing changes of the feed, and nothing else.

- In the first, all belonged to a subscription that the test had deleted and created again. Its consumer got the documented gap, which demands a restart. Later runs restart it, and pass.
- In the second, 16 keys lacked only their latest changes. A node had been killed just after the purge of one of them, which [holds the feed for about 30 s](../docs/guide/change-feed.md), and the run ended 28 s later.
  That cause is inferred from the times. The harness then waited for 45 s after the last fault, and the two repeats pass.
