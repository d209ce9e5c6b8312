# An independent check of backups, expiry, purges and table scans

Backups, pauses, expiry, purges, workflow retention, table scans, table settings and `cluster recover` were each tested as they were written,
mostly alone. At the same time the request path began to reuse its buffers. A model that wrote none of this extended
[the independent check](promise-check.md) to run all of them together under faults.

## The promises

| Promise | Checked by |
|---|---|
| A backup has everything that was acknowledged before it began | Durability, linearizability and step commits once, on the restored table |
| A restore neither loses a message between workflows nor applies one twice; it has the timers, inboxes and outboxes | Messages between workflows, timer fires once, effect delivery |
| It has the request IDs | Request ID, with repeats on the restored table |
| Jobs survive failovers, and repeating the command resumes one | Every backup and restore must end |
| A table serves nothing until its restore is complete | Linearizability of each read that succeeds meanwhile |
| Items keep their versions; new versions and activation numbers are above the original's and above 2^53 | Version and counter of a write; numbers rise across a restore |
| An effect of the backup, or of one of its timers or messages, keeps its idempotency key; no key names two effects | Idempotency key and one key for a charge, over the deliveries of both tables |
| A pause, also that of a restored table, holds timers, messages, residents and effects, but no call | Paused workflows; availability |
| From its expiry time on, and not before, an item is absent for reads, conditions and increments. It never returns, and uncovers no older value | Expiry and purge, also in table scans and restored tables |
| Reads return the expiry time, and an increment keeps it | Expiry and purge |
| A purge erases items and workflows, and a repeated request ID still does not execute | Expiry and purge |
| An ended workflow is deleted after its retention and not before. Its items and request IDs stay, and its ID is free | `checkRetention` |
| A table scan has each lasting item once, a key's items are adjacent and ordered, a page is a snapshot, and tokens survive failovers | Table scan; linearizability |
| An export and an import that is repeated after each failure yield the same items | `checkExport` |
| `cluster recover` loses only the writes that reached no survivor | All checks, with no rollback, after two voters were lost one after the other |
| Changes of settings, and erasures, cost no answer | All checks, with `--erasure-delay 5s`; no scrub may find a difference |

These rest on the features' own tests: S3, encryption, damaged objects, schedules, the rate of a quota, expiry under wrong clocks, and
that purged bytes leave the files.

## Method

A restored table needs no checker of its own. Its history is the source's record, in which every result after the backup's start becomes an
unknown outcome, followed by a second recorded load on the restored table. All existing checks then apply to that history and the restored table's final
items. The source's deliveries after the backup's end are left out, so the restored table must make them itself. Half of the restored
tables are backed up under their load and restored in turn, which the same function checks by recursion.

The main load's method needs items that stay, so expiry and purges have their own keys. Each has one sequential client that repeats a request ID until it has
a result, which gives the order of its states. An item that this client has seen to be absent is in no later state. Table scans and restored tables
must show one of those states, less the items that are due.

## Can the checks fail?

`TestChecksDetectMutatedLifecycleRecords` has 22 mutations. Five builds of the product, each without one rule, ran the short test once:

| Removed rule | Reported as |
|---|---|
| A cut uploads its log | 9 checks, including durability |
| A backup has range deletions | expiry and purge |
| A backup has request IDs | 6 checks, including request ID |
| A paused primary holds its work | paused workflows |
| A table scan expires the items that it meets | expiry and purge |

## Findings

1. **A scan could return an expired item.** This came from reading, and a unit test confirmed it. A scan that met an item under an uncommitted expiry entry waited for
   that entry, and then read again without a check. The entry's time can precede the scan's start by the length of a stalled commit, so a second item that had
   become due meanwhile was returned. A read now checks once more unless the entry has its own time (`TestScanBehindEarlierExpiryEntryOmitsEveryDueItem`).
   Proposing an entry for each such read would be simpler, but a hot expired key would then log one for every reader in a round trip.
2. **A full disk delays expiry**, which the manual did not say. Two runs reported it. It is deliberate: an absence that is not logged could be undone by a primary whose
   clock is behind. The manual now states it, and the check allows lateness, but no earliness, until every key has committed again.
3. **A backup needs terms that outlast one of its rounds.** With a change of settings every 1 to 2 s, besides the faults, a backup of 200 MB on nodes with 64 MiB had uploaded
   900 MB after 4 minutes and stood at 55%. Each change starts a term, and a checkpoint follows only a whole round of 3 s tasks. The product is unchanged.
   That one cluster now leaves 15 s between its changes.
4. **Expiry is late just after all servers have started.** In one of eight runs of the short test, a condition saw an item 285 ms after its expiry time, 0.3 s after the start. A partition can serve before the cluster's time
   has gained the outage. Another run took a minute longer; by the code, a retention that starts then includes the largest possible gap. Both errors keep data longer, so the product is unchanged and the manual states them.
   The check allows lateness until 10 s after such a recovery. Otherwise it allows the 1 s that the cluster's time may lag, instead of 100 ms. The bound on earliness stays 100 ms.

Two failures were the checks' own:

- A backup that was taken in a history that the operator later undid lacked the writes that this history lacked, as limit 1 allows.
- `Clocks` required that the handlers' time follows no step. But [the manual](../docs/time.md) lets handlers see the clocks at once when all servers start, and the last runs had not drawn
  that case with clocks that are ahead. The timers were punctual in real time. From such a start until the correction, a step that is ahead is now compared only with such steps of its activation.
  A first version compared all of them, and failed: a second cold start, which also corrected the clocks, resumed a stored reading that was 0.85 s earlier before it went back by 25 hours.

A build that overwrites each reused buffer at its release (requests, peer messages, memtable chunks, cache segments, loaded rows, pages and extents) passed
41 lifecycle scenarios and the three tests of busy nodes. A `-race` build of the servers reported nothing in 12 lifecycle scenarios.

## The open failure of `RecoveriesOn5Nodes`

The earlier guess was a list that changed during the last poll. The cause is simpler: the 4 s for which a partition must have no quorum began at the start of the surviving
node's process. If that node needed longer to register, its partitions with one abandoned voter were listed too, and then recovered by themselves. Pausing the survivor for
6 s reproduced the failure in one of four rounds. The scenario now first waits until the manager holds exactly the running nodes to be up, and passed three rounds with the same pause and
seed. That also keeps it from listing no partition at all before the manager has noticed the loss.

## The changed tests

Every existing test, oracle and mutant was compared with commit `ed505c6`. These were weaker:

| Change | What it let through | Now |
|---|---|---|
| `TestTablesShareTimeAndNotRequestCount` got 2,048 cheap callers instead of 64 | A scheduler that needs a deep queue to be fair | The earlier case is back and passes: one shard, 64 callers that send before each time slice. If they send only once a cycle, they get 11% of the time |
| The wait of a get beside large pages left out the first second | Any wait before the size of a page is known | The earlier bound of 4 pages is back for one shard. With 4 shards the first wait is 7.9 pages, one for each caller, and is bounded by that |
| `test/shardlock` accepted any log line in place of that of a failover | Traces without the start of a primary | It requires that start again. The first version looked for a wake-up of the log's goroutine and was flaky, because the queue starts a new one |
| Limits between tables now need pressure, so the victim of a flood got 32 callers instead of 1, and a wait of 6 ms instead of 2 | Any wait of a lone caller | **Still weaker, like the product.** A lone caller waits 19.6 ms in that model, and 32 wait 5.0 ms. `TestLoneCallerIsNeitherShedNorStarved` allows 25 ms |
| `d06189a`, the transfer by a leader that hears only proxied nodes, had no test | Its removal | `TestLeaderThatHearsOnlyProxiedNodesTransfersLeadership`, with a mutant |

The others are as strict as before, or follow a rule that changed on purpose: the eighth of a shared node for large pages, the pacing of merges, the spread of handovers,
the budget of running calls, and `attempt-not-applied`. The oracle of lost copies exempts only the extents of a restore.
The three edited or affected mutants are still detected. The breakpoints of `test/heal` are stricter, since a second thread can no longer pass one. The simulator's
read oracle accepts a cached row only if the logged horizon covers it. Its damaged progress record keeps the horizon, so only a rebuild loses one there.

## Power losses on real machines

Five 2-core AMD EPYC VMs ran 5 nodes with `--memory 64MiB --erasure-delay 20s --scrub-rate 2MiB`, 3 manager members and 16 partitions, at commit `ac2cf37`. Each node ended with 430 to 480 MB.
A sixth ran `keelson verify --rate 1500 --keys 64 --workflows 16`, `keelson bench -w tracking-cold --keys 120000 --rate 6000` and `keelson bench -w expiring --rate 1000 --ttl 30s` for 360 s.

| Fault | Count |
|---|---|
| Power loss of all servers: two 3 s apart, one during 9 copies, one with a server left down for 32 s, one with a disk limited to 300 operations/s, one right after a pause | 8 |
| Power loss of one server, whose data was then erased | 1 |
| A server paused for 12 s | 1 |

| | Operations | Result |
|---|---|---|
| `verify` | 473,926, of which 581 had an unknown outcome; 45,408 deliveries | no violation |
| Tracking | 5,652 a second, and 124,143 failed calls; 139,349 written shipments read back | no wrong answer |
| Expiring | 944 a second, and 19,802 failed calls | no wrong answer |

No node logged damage, a divergence or a quarantine, and no operator acted. About half of the tracking calls failed for 20 s after two of the outages, which is the documented wait for
the erased store and for the missing server. 4,300 failed on the limited disk, and 42 in the two consecutive outages. The other outages ended within the calls' timeout of 5 s.

## The last run

It ran every scenario at commit `1862c42` with new seeds, about six clusters at a time, on 32 cores whose load average was 110 to 145. No record had a violation.

| Run | Scenarios | Operations, steps | Unknown outcomes | Longest recovery | Result |
|---|---|---|---|---|---|
| The single scenarios and the 12 earlier combined clusters | 127 | 1,389,299, 456,052 | 120,516 | 20.8 s | passed |
| The 6 lifecycle clusters | 44 | 483,573, 147,291 | 50,237 | 20.5 s | 5 passed, **1 failed** |
| Busy nodes: plaintext, TLS, disk faults | 24 | 837,260, 28,790 | 62,501 | 23.8 s | passed |

The lifecycle clusters made 257 backups, 87 restores (24 of restored tables), 28 imports, 254 table scans, 111 pauses and 1,373 purges.

`LifecycleWithRecoveries` failed in the eighth of its nine scenarios, because no backup succeeded for 4 minutes. Since `f116b15`, a table that was rolled back refuses a repository with a backup that it
does not know, and its error asks for `backup create --full`. The test only repeated the plain command. With a test that follows the error, the same binary passed all nine scenarios, each on a cluster of its own:
117,941 operations, 9 such refusals, 50 restores and no violation. That change of the test is not in `1862c42`.

Two product changes came after this run: `b1df2ac`, the text of an admin call's timeout, and `8f19e5c`, the count of partitions that lack a table's settings during a rebuild.
