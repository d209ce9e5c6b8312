# An independent check of the promises

The fault tests and the simulator were written together with the product, so they share its reading of the
promises. `test/promises` was written by a model that wrote none of the product. Its recorder and checks come from the
documents alone, and use neither `internal/checker` nor `internal/verify`. Only the fault harness is shared.

## The promises

"Record" names a check of the recorded history. "Contract" is `TestFixedSchedules/ContractHoldsWithoutFaults`. Both use the Go client and
plain HTTP.

| Promise | Checked by |
|---|---|
| An acknowledged write survives while a quorum does, also a power loss of all machines | Record: durability; a second scan of all rounds' keys at the end |
| Gets, scans and failed conditions are linearizable, across reconfigurations | Record: linearizability |
| A write is atomic, and executes once however often a library resends it | Record: atomic write, executed once |
| A write applies only if its conditions hold | Record: conditions |
| Versions only rise, across deletes; a write returns its version and counters | Record: version and counter of a write; linearizability |
| A scan page is one snapshot, ordered, in both directions | Record: linearizability |
| Pages stay within 4 MiB and together cover the range | Contract |
| An error that says "not applied" applied nothing, then or later | Record: not applied |
| Only `unavailable`, `deadline_exceeded` and `canceled` have an unknown outcome; valid requests get no undocumented code | Record: error codes |
| A repeated request ID returns the first result, also a failed condition or a handler error | Record: request ID (concurrent and delayed repeats, through other nodes) |
| A request ID is scoped to its partition key, and another body is an error | Contract |
| Each size limit is accepted, and one more is refused with both numbers | Contract |
| A bad counter or an overflow fails the whole write | Contract |
| A side without a quorum answers nothing | Record: minority refuses |
| A connected quorum has a primary within 30 s, also while the fault lasts | Record: availability |
| An old or empty disk never votes | Record: durability, in the rollback and wipe scenarios; `TestFixedSchedules/SecondaryWitnessesRollbackOfPrimary` |
| One activation commits; steps have no gap or repeat; activation numbers only rise | Record: single activation |
| A call commits at most once, and once if it succeeds; a stored message and a resident's acknowledged step commit once | Record: step commits once |
| A failed handler changes nothing | Record: not applied |
| Calls and queries are linearizable, and the inbox is in order | Record: step order |
| A call sees every earlier message | Contract |
| A step runs again if an item that it read has changed | Record: item reads of a step |
| The partition time never decreases | Record: partition time |
| A timer fires once, unless a step moves or cancels it | Record: timer fires once |
| A timer or a delayed message is never early, even with one wrong clock | Record: timer is not early; `TestFixedSchedules/SlowClockFiresNoTimerEarly` |
| Messages between workflows arrive once and in order, in the same table | Record: messages between workflows; `TestFixedSchedules/MessageOfDroppedTableMissesItsSuccessor` |
| Effects of committed steps are delivered, first deliveries in order, and nothing of a fenced step | Record: effect delivery |
| An effect has one idempotency key of at most 40 characters, which no other effect has | Record: idempotency key |
| One key never names two effects, whatever is rolled back | Record: idempotency key, over the deliveries of both histories |
| A stored timer or message that runs again, or a business key, repeats its key | Record: one key for a charge |
| Nothing automatic deletes a needed copy; a forced recovery can be undone | Record: durability, after returning volumes and after a recovery from quarantine |
| No version or activation number is reused after a forced recovery | Record: numbers rise across a forced recovery |
| Damaged bytes reach no client and no replica | Record: linearizability; replicas are equal |
| Repairs need no operator, and quarantined files go by themselves | `finishRepairs`, within 2 minutes of each combined scenario |
| An outdated copy is refused and changes nothing | No original exits while its clone runs |
| A step of most clocks moves no timer and expires no request ID | Record: time follows no clock step; timer is not early; request ID, with repeats at the end of the round |
| A drop or a creation has taken effect everywhere when it returns | Record: table drop and creation |

[Backups, expiry and purges](promise-check-lifecycle.md) and [requests, history, the feed, splits and zones](promise-check-features.md) have their own lists.

Not checked here, and so resting on the product's own tests: the 24-hour and 2-minute retentions, failed syncs, `discard-lost`, an
accepted step of the clocks, dead letters, mixed releases, readiness, the absence of errors during planned changes, parking and cancellation, the
restart time of a Run function, the limits of inboxes, timers and connections, binary gRPC, the TypeScript SDK and authorization.

## Method

Each write also increments a counter and stores an item that names the operation. Each step stores an item with a random
nonce of its execution, and emits that nonce. The final scan therefore gives the exact set of applied operations, and their
versions give the order. With the order of changes known, linearizability needs no search: each read takes the earliest
matching state that real time allows. Porcupine was not used, because about a tenth of the attempts have an unknown outcome by design,
and each one would stay concurrent with the rest of the history. The cost of this method is that the load has no
write that is only a put.

One attempt in eight has a 2 ms timeout, so abandoned operations race with their repeats even without a fault. All processes
read `CLOCK_MONOTONIC`, which the clock faults do not change, so timers are checked against real time too, with a
tolerance of 100 ms.

## Can the checks fail?

`TestChecksDetectMutatedRecords` applies 39 mutations to a small valid record, at least one for each of the 20 checks. Ten
builds of the product, each without one rule (`go build -overlay`, then `HARNESS_BINARY`), ran the default test once:

| Removed rule | Reported as |
|---|---|
| Read confirmation | minority refuses, linearizability |
| Deduplication | 9 checks, including atomic write, request ID and step commits once |
| The old-disk check | 6 checks, including durability |
| The client's record of an unknown outcome | 5 checks, including not applied |
| Timers wait until due (300 ms early) | timer is not early |
| Validation of a step's reads | item reads of a step |
| Sequence numbers of messages | messages between workflows |
| Stable idempotency keys | idempotency key, effect delivery |
| Effects wait for their commit | passed at first; then effect delivery |
| Acknowledgements wait for the sync | passed at first; then a node's panic and no progress for 30 s |

The last two passed because the power loss restarted every node, so the primary's own disk restored what no quorum had. The
scenario now slows the other disks first and recovers without that primary.

## Runs

Both ran on 4 cores of a heavily loaded machine, with 5 to 7 nodes, 3 manager members and 2 workers.

| | Before the fixes | After the fixes |
|---|---|---|
| Duration, fault scenarios | 332 s, 96 of 15 kinds | 642 s, 96 of 18 kinds (seed 2556545383018194818) |
| Operations, committed steps | 277,651, 102,640 | 362,236, 127,785 |
| Attempts with an unknown outcome | 26,703 | 43,368 |
| Attempts refused as `resource_exhausted` | 0, so the full-disk scenario was added | 3,192 |
| Longest time from a quorum to a commit on every key | 4.8 s | 8.8 s |
| Violations | 0 | 0 |

The check was repeated on the release's code, commit `4ad2c44`: 605 s, 112 fault scenarios, 464,000 operations and 167,505 steps, a
longest recovery of 6.0 s, and no violation.

## Busy nodes

The batch loop, the segmented cache and prefetching came later, and a second model that wrote none of the product reviewed
them. The check above does not reach most of that code: its nodes are mostly idle, have few connections and hold 13 hot keys in
512 MiB. `TestPromisesHoldOnBusyNodes` pins 4 nodes with 64 MiB to one core each, and adds 48 clients that run 144 closed loops on
5,000 skewed keys, with an occasional value of 300 KiB. All of these operations are recorded and checked too, except for the
availability of each key. The table files leave the page cache every 100 ms. Reads through FUSE do not count as disk reads, so
the variant with disk faults does not prefetch. The test needs idle cores, and so runs only with `-promises.busy`.

It fails without batch cycles or disk reads. A build with `-cover` showed that the other paths run too. Only a node that exits
gracefully writes its counters, so these are lower bounds: 2,886 evicted segments, 5,072 records kept at an eviction,
9,816 writes into range records (901 deletes), 7,216 prefetched gets and 5,327 prefetched scans, 2,191 actions posted to a locked shard, and 10
blocked cycles. Three builds with one defect each ran both tests:

| Defect | Default test | Busy nodes |
|---|---|---|
| A delete leaves the range record unchanged | linearizability, atomic write | the same |
| A row that survives an eviction loses its flag for an absent key | passed | two nodes panic |
| A prefetched get reads another sort key | passed | linearizability |

Read without a finding: the cache's pins, epochs, range records and session rows; every caller that holds a value from a
`Reader`, since recycled segments turn a late use into wrong data; the poller with TLS and with a concurrent close; the
hand-over of output and requests when a batch loop stops; the shard inbox; gets that read after their confirmation; the rack
probe, the stall limiter, batched orders and the manager's background checkpoint. The rack probe and the stall limiter need 8
nodes or more, so no run here reaches them. The review missed that the inbox let a shard read its clock before a message's
arrival, which fired a timer 99 µs early ([request-dispatch.md](request-dispatch.md)); this check's tolerance is 100 ms.

**With a `-race` build of the servers** the detector reported nothing. The default scenarios (40 in 183 s) and the busy variants
without and with TLS passed. The busy variant with disk faults **failed in all three runs** (seed 6640073295126072603; two of them
with extra sampling): for 30 s, no call on one workflow succeeded. Every partition had a primary, and the
workflow kept committing steps, but only 3 to 8 a second: its node was at 100% CPU and shed about 1,000 requests a second. A
workflow on a less loaded node ran 50 steps a second and sent it messages faster than that. Its inbox reached 30 to 60 messages, a
call waits for all earlier messages, and the load's longest timeout is 5 s. No promise covers the latency of an overloaded
workflow, so the test's measure of progress is stricter than promise 5 there. The test is unchanged. Those runs ended before
their records were checked.

The cause was in the node: each step waited about 200 ms for the shard's lock, behind a turn of 64 slow client requests
([request-dispatch.md](request-dispatch.md), attempt 10). With the same test and seed on 6 cores, one round of 8 scenarios for each run:

| Servers, with `-race` | Result | Longest recovery |
|---|---|---|
| Turns of 64 requests | failed, passed, failed | over 30, 11.4, over 30 s |
| Turns of 1 ms | passed | 5.9 s |
| The same, with the changes for a small memory in [overload.md](overload.md) (commit `be30862`) | passed three times | 5.5, 4.0, 4.0 s |
| Commit `1c0bfaf`, without the pause in reading, and with a newer client | passed twice | 7.0, 3.9 s |

A workflow still runs one step for each round trip to its worker, so senders that exceed that rate still delay its calls.

## The check of commit `0df3c80`

These runs followed the last fix, on 6 cores and with new seeds. None had a violation. That fix, the replay of an interrupted
rewrite of a log, came from the simulator; no run of this check had shown the bug. It was read without a finding.

| | All scenarios | Busy nodes: plaintext, TLS, disk faults |
|---|---|---|
| Seeds | 16040970290974703636 | 2500023014014840731, 14034239351985647960, 17518109492908418306 |
| Duration, fault scenarios | 619 s, 160 of 18 kinds | 563 s, 72 of 12 kinds |
| Operations, committed steps | 635,595, 238,814 | 1,216,597, 62,398 |
| Attempts with an unknown outcome | 40,101 | 109,003 |
| Attempts refused as `resource_exhausted` | 6,072 | 15,330 |
| Longest time from a quorum to a commit on every hot key | 3.2 s | 3.3 s |
| Batch cycles, bytes read from disk | not measured | 7.6 million, 20.5 GB |

## The check of commit `5dcfbfa`

A further model that wrote none of the product ran these, once each, on 6 cores of a loaded machine. None had a violation.
The `-race` run repeats the seed that used to fail, and the detector reported nothing. The other seeds are new.

| Run | Seed | Duration, scenarios | Operations, steps | Unknown outcomes | Longest recovery |
|---|---|---|---|---|---|
| All scenarios | 15407854856588692264 | 634 s, 160 of 18 kinds | 626,281, 233,550 | 48,452 | 3.2 s |
| Busy, plaintext | 634520873841450721 | 213 s, 32 of 8 kinds | 486,154, 30,965 | 40,446 | 2.4 s |
| Busy, TLS | 11570225731775050778 | 213 s, 32 of 8 kinds | 573,835, 32,255 | 48,166 | 2.6 s |
| Busy, disk faults | 779368700564919789 | 240 s, 32 of 4 kinds | 479,481, 26,299 | 43,446 | 3.5 s |
| The same with `-race` | 6640073295126072603 | 100 s, 8 of 4 kinds | 57,534, 5,022 | 8,107 | 5.3 s |
| Commit `9eb0d97`, all scenarios | 1403361199835648931 | 124 s, 32 of 18 kinds | 130,745, 49,272 | 9,267 | 1.6 s |
| Commit `9eb0d97`, busy, plaintext | 13038937805400503237 | 96 s, 16 of 8 kinds | 281,971, 15,133 | 22,458 | 1.4 s |

The review of the changes since `9893c00` found nothing that loses data or gives a wrong answer. It had four findings, which
no run showed. Commit `9eb0d97` has a fix and a test for each, and only the two short runs above.

1. **Balancing never started with 2,568 nodes or more.** An idle pacer reset its credit to 32, and the balancer waits for half
   of a burst, which grows with the node count. Ten added nodes received 110 replicas beside 2,500 nodes, and none beside 2,600.
2. **A node without a free file descriptor stopped when it next needed a worker.** The idle hub closed its timerfd, and the
   failure to create another ended `Hub.Run`.
3. **The scale report could understate a failover.** With nodes down from an earlier fault, a short wrong verdict counted as
   the detection of the victim: 100 ms instead of 1 s in a constructed case.
4. No test of the placement or the manager failed without the balancer's `moveLimit`.

The changed tests of the placement and the scale report keep their assertions. That of the probe extension still requires
exact verdict times, in five cases instead of three; it now stops at the first verdict, so it would miss a second one. The simulator's stall
timeout has the node's formula, and that commit changes no check.

Read without a finding: probe extensions, routing blocks and the lifetime of their bytes, dial delays, the timerfd's wait, bounded
turns, write stalls, the idle timeout of workers and credential parsing. The growing send queue also kept its bytes and its
budget in 2,000 random sequences. These clusters are too small for the probe extensions, and no run checks the pacer's rates.

## The last runs

The unchanged check ran again, with new seeds. None had a violation. Commit `4e800f1` differs from `9eb0d97` in one
refusal of `manager rebuild` ([manager members](manager-members.md)). The exact count of verdicts is back in the test of the probe extension.

| Commit, run | Seed | Scenarios | Operations, steps | Longest recovery |
|---|---|---|---|---|
| `9eb0d97`, all scenarios | 3973824733342194324 | 152 | 621,481, 230,779 | 3.2 s |
| `9eb0d97`, busy, plaintext | 6877405286797339297 | 32 | 500,075, 30,065 | 1.8 s |
| `9eb0d97`, busy, TLS | 7331608994799208635 | 32 | 546,203, 31,034 | 1.6 s |
| `9eb0d97`, busy, disk faults | 897868649335988171 | 24 | 424,178, 21,479 | 3.0 s |
| `4e800f1`, all scenarios | 7942108035456271732 | 120 | 449,049, 164,917 | 3.7 s |

The one-hour soak at `9eb0d97` (seed 10625128752056062386, data on tmpfs) had 3,779,086 operations and no violation.

## Findings

The first review had four findings. Its random runs found no violation: all four came from reading the code, and each has a test that failed before
its fix.

1. **Acknowledged writes were lost after a rollback of the primary's disk, although a live secondary held them.** Marks
   travelled only in acknowledgements, which a primary never sends. With the manager's mark out of date, the node was
   readmitted and formed a quorum with a lagging voter: a read returned version 4 after version 14 was acknowledged. The
   existing test rolled back a secondary. Every APPEND now carries the mark. An idle primary's last sync is still
   unwitnessed until its commit notice, about 0.5 s later.
2. **One slow clock fired timers early.** After a failover two clocks remain. If one was slow, the partition time resumed at
   the last entry, and jumped when the third voter returned: a 3 s timer fired after 1.6 s. The lag is the smaller of the
   clock error and the idle time, and it shortens the retention of request IDs too. A replica now carries the partition time
   forward on its monotonic clock. The first two versions of the test passed without the fix: the schedule waits on the
   monotonic clock for up to 30 s, which hid the jump until an earlier timer caused a scan. The lag remains possible after
   a restart of the new primary. Two clocks that disagree cannot tell which is right, so the workflow manual states that limit.
3. **A message of a dropped table ran in a new table with the same name.** Transfers were routed by name. By the code, its
   sequence number would also hide the first messages of the new sender with the same ID. Transfers now carry the table ID.
4. **A call without a request ID could never commit if its handler ran for more than 2 to 3 minutes** on a partition with
   other writes. Its session record's range had expired, so the result was refused as an unknown outcome. No other attempt
   can overtake the running one, so the lookup is now skipped for it.

Left as it is: after an undetectable rollback, a replica that returns with the lost entries panics and stops its whole node.
Retiring its store instead would keep the node up, but would later delete the only copy of those writes.

Read without a finding: the WAL, the store's write-back and session buckets, read confirmation, copies, checkpoints and
replay, promotion, the manager rebuild, the client's retries and the gateway's error mapping.

## Combined faults

Each fault of a directory, a file or the clocks had its own tests, and the simulator combined them. Another model that wrote
none of the product added `TestPromisesHoldUnderCombinedFaults`, to combine them on real processes with the real client.

**Histories that an operator has undone.** A second, weaker checker would have needed its own proof. Instead the record
names one interval, every result within it becomes an unknown outcome, and the existing checks run. For an undone forced
recovery the interval starts when the quorum dies, so the durability check proves that the quarantine kept every acknowledged
write. The load continues on the same keys and clients afterwards, which is what found the third and the fifth violation below.

**Double billing.** A step's nonce differs in each execution, so it cannot show that a repeated timer repeats its key. Timers,
messages and calls with a business key therefore also emit a charge whose payload every execution repeats. The workers stop
before a snapshot, so that such work is stored. A round with a restore or a forced recovery repeats about 10 to 80 charges.

**Damage that loses nothing.** Random flips on all nodes soon hit one range everywhere, because a flip in a footer costs a whole table and
undetected damage accumulates. So any part of a file is damaged on only two nodes, and only data blocks on all three.

### Can the new checks fail?

`TestChecksDetectMutatedRecordsWithRollback` has 14 mutations, at least one for each new check. Release 0.1.0 ran six scenarios,
with the test's call of `ListQuarantine` removed:

| Scenario | Reported as |
|---|---|
| Restore of the nodes without a manager | idempotency key (498), one key for a charge (6) |
| Forced recovery | one key for a charge (11) |
| Step of most clocks | 10 checks, including time follows no clock step, request ID (74) and step commits once (80) |
| Repeated damage of tables; unmounted quorum; cloned nodes | no commit for 30 s |

### Violations

| | Combination | Result | State |
|---|---|---|---|
| 1 | Power loss of all, then a start with wrong clocks | The handlers' time went back by 0.1 s | Fixed in `8b4a41c` |
| 2 | A rolled-back store whose WAL had been checkpointed, as the source of `force-recover` | It was listed as complete, and then refused. The existing test's WAL was too short for a checkpoint | Fixed in `1743de5` ([restored disks](restored-disks.md)) |
| 3 | All servers restored under running Go clients | The clients ignored the lower routing versions for good | Fixed in `1743de5` |
| 4 | An outdated clone, a manager rebuild and a restart of the original | The clone was admitted, and the complete original exited | Fixed in `bcb42de` |
| 5 | Nodes restored from snapshots 3 s apart | Receivers discarded new messages as repetitions, because senders reused versions | Fixed in `1743de5` |
| 6 | A quorum with a replica in doubt; the silent voter starts on another store | The 20 s wait began again, so no commit for over 30 s | Fixed in `f2895f5`: 21.5 s |

The check missed the third at first: one round passed, because the HTTP clients alone satisfied the availability check, and only its
duration was suspicious. Each client must now read every key after each scenario.

One run was skipped instead of failing: the harness wrote to the memory of a process in the middle of `execve`. It now waits.

Two failures were the test's. A workflow's message to itself arrived from a step that a forced recovery had just undone, which the
check allowed only between workflows. And the existing power loss keeps a primary with a longer log down beyond the wait, so its
replicas are now quarantined; after two of those, no node could take a fifth replica. The status said so, and the test now deletes
such a replica if it blocks a repair.

### Runs

All ran on 4 cores that three to five clusters shared, with new seeds. The search took 212 scenarios and 2.9 million operations, on
commits from `5496ae5` on. The last pass ran every combined scenario and had no violation:

| Commits | Scenarios | Operations, steps | Repeated charges | Tables created and dropped | Damaged files found | Longest recovery |
|---|---|---|---|---|---|---|
| `e7f3071` to `ec5b6d3` | 59 | 935,140, 304,855 | 768 | 187 | 101 | 23.1 s |

Recoveries of about 20 s are common now. Whenever one voter has crashed and another has lost its store, the failover waits for
a store that never answers. That leaves 10 s of the promised 30 s for everything else: with busy nodes and a power loss, the longest
recovery was 25.8 s.

**Open.** At `f0db87d`, on 4 cores instead of the 6 that it needs, the busy test failed without and with TLS in its rollback scenario:
no call on one workflow succeeded within 30 s. Its partition had a primary after the 20 s wait. The workflow then ran 525 and 287
messages that other partitions had queued meanwhile, which a call must follow. Those runs ended before their records were checked.
The test's limits are unchanged. The wait is for a store that the manager itself has quarantined as rolled back.

At `dd47e4a`, on idle cores, the busy test failed in the same way with TLS, and passed without it and with disk faults. One combined scenario failed too:
random flips hit the same block on both up-to-date replicas while the third was behind their logs. The product reported that range as lost, which is
right; the scenario does not expect it. The other records, with 1.57 million operations, had no violation.

## Release 0.3.0: the run engine

Another model that wrote none of the product read the changed tests and repeated the check. All local runs had 6 cores of a 32-core
machine whose load average was 50 to 160.

### The changed tests

It compared every existing test, oracle and mutant with commit `2f99de7`. These were weaker than the new rules require:

| Change | What it let through | Now |
|---|---|---|
| The fork oracle's 15 s of silence became 3 s for every restart | A build without the 20 s wait passed the oracle, in the scripts too. No fault stopped the manager for a rollback | A quarter of those rollbacks happen while the manager is down, and the oracle then requires 20 s. That build fails after 129 seeds of `-families rollback` |
| The 3 s counted from the last heartbeat that the promoting member had handled | A new leader had handled none, so it needed no wait | They count from the last heartbeat to any leader |
| A partition without a command justified a forced drop | A plain drop went untested whenever a creation was late | Only after the loss of a store |
| `TestRepeatedReadsMatchModel` lost a third of its operations and one budget | | Both are back |

The others follow the new rules. The deleted tests of the returning holder described an extension that no longer exists, and
`TestHolderInCrashLoopExtendsNoWait` requires the opposite. The three adapted manager tests now bound each wait from both sides. The four
loss scripts run with and without evidence. `TestStepForwardDuringStepKeepsDelay` sets the flag that both SDKs send for a delay. The codec tests
replace matched objects by an error. The tests that had been loosened for quarantine after crashes are restored or bounded. Pebble's damaged `OPTIONS`
and missing tables are now tested only in its package. Commits `946addf` and `7cddd10` correct a premise of an oracle, and send the simulated operator's
calls through a node that answers, as a real client does.

### New scenarios

The earlier runs held 13 hot keys and a few megabytes, so they hardly merged. `Combined/Storage...` preloads about 200 MB a round into nodes with 64 MiB,
and interrupts flushes, merges, copies and cold reads. One run on 3 nodes flushed 2.2 GB, merged 10 GB, copied 0.7 GB and made 876 checkpoints.
Since no disk is damaged, any damaged file, quarantine or difference in a scrub fails it.

"Holder returns after the wait" assumed a quarantine. A holder without evidence saves a suffix instead, so every acknowledged change must now be
applied or in such a file. Under load that case never occurred: the next entry always records the commit. A loss of 20 to 120 ms did not
reach it reliably either. Stalling the holder's disk for the last writes and then cutting its power does: 10 to 14 acknowledged operations a run on 3 nodes.

### Findings

1. **A node panicked with "read of a row that is not loaded"**, in 2 of the first 13 cluster runs. An event names its rows with `Get` and then reads
   them with `Get`. A row in a frozen memtable counted as cached, and the commit goroutine released that memtable between the two calls. The simulator
   runs no commit within an event, and the race detector sees only an atomic pointer. The shard now keeps the memtable until its next write or load
   (`TestRowStaysCachedAcrossCommitOfItsLayer`). No answer was wrong.
2. **`manager rebuild` failed if a member was silent for 1 s**, with `failed_precondition`, which no client repeats. That was the flake of
   `TestManagerRebuildCompletesInterruptedReconfiguration`. It is now `unavailable`, as for `cluster init` (`TestManagerRebuildWaitsForPausedMember`).
3. **A recovery from quarantine lost a workflow's message to itself.** The message was pending in the recovered log. A transfer of the abandoned history,
   with a higher configuration number, arrived first, and the receiver took the older one for a repeat. Between two partitions that cannot be avoided,
   and the check has always allowed it there. It now allows it for one workflow too, but only after such a transfer. The product is unchanged, and the manual states the loss.
4. **The verify phase of `keelson bench` checked nothing for the tracking workloads.** It now reads every written shipment back.
5. **A node that is only cut off from the manager counts as seen to die**, although it can go on acknowledging writes. A rollback of it then gets the
   3 s wait with a mark of any age. This comes from reading `restart_wait.go`; it is stated as a limit.
6. **A lagging follower could fall behind for good.** One failover took 38 s, and one repair had not ended after 2 minutes; both waited for a follower whose log
   hardly grew. The first guesses were a stuck bulk connection and an overloaded shard. A build that logged each catch-up showed the reads instead: one or two for each entry,
   in sequence, at up to 48 ms an entry through a starved FUSE server, which has no read-ahead. One read now covers records that are at most 128 KiB apart, also in the
   replay at a start. `TestFailoverCompletesWithSlowReads` went from 10.6 and 11.0 s to 3.9 and 6.2 s, in one run each. Entries that lie further apart, as with many busy
   partitions, still take a read each, so the known gap stays. A third cluster of that run failed while two more shared its cores: even the status call timed out.

With a `-race` build of the servers the detector reported nothing, in the busy test and in 5 storage scenarios. That storage run then **failed**: no call on one
workflow succeeded within 30 s. Every partition had a primary, and the workflow ran 1 to 5 steps a second, as in the overloads described above.
A build that overwrites the recycled chunks of memtables passed the store's tests and the busy test.

### Power losses on real machines

Six 2-core AMD EPYC VMs ran 6 nodes with `--memory 64MiB` and 3 manager members, at commit `944c971`, before the first fix. Each node ended with about 320 MB of
runs. A seventh ran `keelson verify --rate 1500 --keys 64 --workflows 16` and `keelson bench -w tracking-cold --keys 120000 --rate 6000` for 300 s.

| Fault | Count |
|---|---|
| Power loss of all six servers: three within 7 s, one 16 s after a disk was erased, one with two disks limited to 200 operations/s, one in a network split, one with a server left down for 32 s | 11 |
| Power loss of one server; after one its data was erased, and the next followed 8 s later | 3 |
| A paused server | 1 |

| | Operations | Result |
|---|---|---|
| `verify` | 381,107, of which 614 had an unknown outcome; 37,255 deliveries | no violation |
| Tracking | 1,704,399, and 92,474 failed calls; 132,350 written shipments read back | no wrong answer |

No node found a damaged file or quarantined anything, and no operator acted. The tracking calls failed only on the limited disks, in the split, and for
about 21 s beside the missing server; the other outages ended within their timeout of 5 s. These machines keep direct writes through a power loss, and any
sync saves all creations and renames, so the harness's FUSE disk remains the stricter test of a missing sync.

### The last runs

All had new seeds. No record had a violation.

| Commit, run | Scenarios | Operations, steps | Unknown outcomes | Longest recovery | Result |
|---|---|---|---|---|---|
| `fcedb34`, the basic run and all 12 combined clusters, 3 at a time | 85 | 1,113,649, 344,701 | 119,452 | 22.6 s | passed |
| `9e4cc55`, busy nodes: plaintext, TLS, disk faults | 24 | 609,516, 24,728 | 49,935 | 23.9 s | passed |
| `9e4cc55`, combined clusters, 6 at a time, stopped after 9 minutes | 71 started | 651,349, 185,736 | 91,318 | 22.384 s | 9 of 12 passed, 1 failed, the others had not ended |

**[Explained later](promise-check-lifecycle.md#the-open-failure-of-recoverieson5nodes).** The failure was in `RecoveriesOn5Nodes`, at a load average of 180. The scenario listed a partition as without a quorum, although two of its three
voters were running, and then repeated `force-recover` for 2 minutes. The manager rightly refused it, and the partition served. The probable cause is a voter that
counted as down during the last poll: `listPartitionsWithoutQuorum` does not restart its 4 s when the list changes. The test is unchanged.

## The check of commit `48637458`

A model that wrote none of the product ran the check, [with the new features](promise-check-features.md), while the last changes landed and on the last code. All runs had new seeds, and shared 23 cores
at a load average of 110 to 335. **All passed.**

| Commit | Runs | Scenarios | Operations | Longest recovery |
|---|---|---|---|---|
| `395346b8` | Busy nodes: plaintext, TLS, disk faults | 24 | 474,227 | 21.5 s |
| `395346b8` | `LifecycleWithDailyFaults` | 12 | 78,582 | 21.1 s |
| `18a05272` | The single scenarios, `LifecycleWithRecoveries`, `LifecycleWithOutages` | 38 | 279,438 | 22.5 s |
| `9e5e7325` | `Zones`, `CopiesOn3Nodes` | 10 | 80,796 | 21.5 s |
| `5daef963` | `LifecycleWithDamage`, `VolumesOn3Nodes` | 12 | 239,506 | 4.0 s |
| `48637458`, the last code | The default tests, `LifecycleWithOutages`, `Zones` | 21 | 116,824 | 21.2 s |

Together they checked 299,861 steps with their history records, 18,014 replies, 1.08 million deliveries of changes, 86 splits, 67 restores and 1,504 purges. 148,275 attempts had an unknown outcome.

Only 2 of the 19 combined clusters ran on the last code, and 7 on these commits. `LifecycleWithStorage` **failed** in its runs at that load:
[a backup took over 4 minutes](promise-check-features.md#runs-before-the-last-fixes) on the loaded machine. The busy nodes had no idle cores, and ran only 18,455 batch cycles.

One further run of it, unchanged and on the last code, passed at a load average of about 85, with 147,393 operations, 4 restores and 5 splits. That fits a backup which yields to starved nodes, and is a known issue.
