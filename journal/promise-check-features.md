# An independent check of requests, history, the feed, splits, zones and the assumptions

[The check](promise-check.md) predates these features: it sent no request, read no history, had no subscription and split nothing.
A model that wrote none of the product compared it with the requirements, the README, the guarantees and the guides, and added what follows.

## The promises

| Promise | Checked by |
|---|---|
| A request has exactly one reply step, and `PendingCount` counts the others | Exactly one reply. Half of the requests have a timeout of an hour, so a lost result ends the round with pending work |
| A result or a permanent failure is that of an attempt, or of the receiver's one step; a failed receiver commits nothing; a timeout is never early | Status and result of a reply |
| Only committed requests are attempted, with one key of their own, and not after the timeout | Attempts of a request; idempotency key |
| A request to a workflow runs at most once, in order with the sender's messages | Messages between workflows |
| A purged requester gets no reply | Expiry and purge: the next call must be step 1 |
| Each committed step has one record, with its time, activation, cause, request ID, sender, input, timers and the keys that the sinks received | History, also of restored tables |
| A purge erases the history, a workflow's deletion keeps it, and it lasts for its retention and no longer | History; expiry and purge |
| The feed has only committed changes, with their values and expiry times, and nothing of a restored table | Feed has only committed changes |
| First deliveries are in order for each key, and (configuration number, version) identifies duplicates | Feed is in order |
| Every change arrives, or a purge replaces it, or the consumer is told of a gap, which needs a lag beyond the retention | Feed has no silent gap |
| Purged changes are no longer delivered | Feed omits purged changes |
| A split changes no answer, and no fault undoes it | All checks; split is permanent |
| A cluster serves without a zone, also after splits; primaries follow `--primary-zone` | The `Zones` cluster |

Not checked here: the dead letters of open requests, the new limits, metadata, `read_only` and `require_existing`, automatic splits,
`subscription tail`, the gap after `discard-lost`, the erasure of the feed's bytes, and the TypeScript and Python SDKs. [A later extension](promise-check-sdks.md) has several of them, and detects the four mutants that passed below.

## Method

The final items already name every committed write and step, so they also give the exact feed and history. Nothing is taken from the product's own account.

| Subscription | Consumer | Purpose |
|---|---|---|
| `live` | The worker processes, which the faults hit. One call in 50 fails after a prefix of its changes | Failovers, duplicates and order |
| `delayed` | Starts after the round's faults | Its backlog passes through every copy, repair, split, purge and full disk |
| One for each round, with a retention of 5 s | Starts after 0 to 7.5 s | It must get everything, or a prefix and a gap |

- **"No attempt after the timeout" has no bound in real time,** because a worker can be paused just before it records the call. The check uses the deadline of the sink's context,
  and times that certainly precede the attempt: the start of the worker process, the end of a pause of the workflows, and the resumption of a restored table. The same holds for purged changes.
- **A wrong guess: a put arrives as a put.** One whose expiry time has passed at its commit arrives as a delete. That is correct, and the guide now says so.
- **A change of settings aborts a split,** since it restarts the primaries. The lifecycle load changes one every 2 s, and on a starved machine one split failed 11 times in 4 minutes.
  Only its first attempt now races with those changes. The manual now states the rule.
- A split needs every replica, so its timeout starts when the round's faults have ended. The operator of the `Recoveries...` clusters follows no split, so there the splits come first.

## Can the checks fail?

`TestChecksDetectMutatedFeatureRecords` applies 42 mutations to a valid record. Eleven mutants of the simulator were also built into real servers, two or three in each build, and ran the short lifecycle test once.

| Mutant | Reported as |
|---|---|
| `attempt-after-timeout` | attempts of a request |
| `request-count-not-stored` | exactly one reply |
| `history-has-other-key`, `history-omits-messages` | history |
| `feed-trims-unacknowledged-changes` | feed is in order; feed has no silent gap |
| `feed-changes-go-to-one-child` | passed; feed is in order, in `LifecycleWithOutages` |
| `feed-delivers-uncommitted-changes` | passed; feed has only committed changes, in the single scenarios |
| `history-page-skips-record` | **passed.** It affects only reverse pages, which the check now reads too. The mutant was not run again |
| `feed-delivers-purged-changes` | **passed.** The erasure probably ends before a new consumer starts |
| `expired-request-leaves-inbox` | **passed.** It needs a request that waits in an inbox for 100 ms beyond its timeout |
| `failed-request-commits` | **passed.** Probably the Go SDK sends no changes with an error |

## Runs before the last fixes

They shared 23 cores with other work, at a load average of 80 to 600. All had new seeds, and commits from `0ee16620` on. The 73 checked rounds had 2,059,381 operations, 37,854 replies,
632,154 history records, 2.2 million deliveries of changes, 11 gaps, 193 splits, 94 restores and 2,743 purges. **None showed a loss or a wrong answer.** Twelve clusters failed for lack of progress:

| Failures | Load | Cause |
|---|---|---|
| 6: no commit or read of a key for 30 s | 250 to 600 | The machine. Admin calls timed out too, and the earlier test, without these additions, failed in the same way beside them. Not each was traced |
| 1: no call on a workflow for 30 s | 200 | Its partition had a primary after the wait of 21 s. The workflow then ran its stored messages at 10 steps a second, ahead of the calls. That is the known issue `TestCallBehindMessageBacklogEndsWithin30Seconds` |
| 1: a split failed 11 times | 270 | The changes of settings, above. The test then also reported the split as undone, and steps in a pause that it had not begun |
| 2: a repair took over 2 minutes | 280, 170 | The `delayed` backlog had tripled the data of the clusters that exceed memory, to 570 MB a node, which takes 71 s at the lowest copy rate. Those clusters now have no such subscription, and so the data and the timeout that they had before. In the first, a split also timed out while a node was kept down |
| 2: a backup of 245 MB took over 4 minutes, in `LifecycleWithStorage` | 170 to 290 | One was the earlier test on the same servers, so the new features are not the cause. Both jobs succeeded, after 4.5 and 5.2 minutes. The probable cause is the pause of 2 s after each chunk in the first minute in which a process sheds requests: these nodes were starved, and restarted more often than that. It was not isolated |

## The assumptions

Each was attacked with the question whether any protocol could avoid the loss. No experiment was run. The verdicts on rollbacks and copies come from the code and its tests, and the others from the documents.

| Assumption | Verdict |
|---|---|
| A rollback below the file system, with a reboot and silent holders | Stands. Its twin, a power loss beside a dead voter, must fail over within 30 s. A mark on a second disk would need a second sync in each acknowledgement, and a machine's snapshot restores both |
| The wait of 20 s | Stands, and is not tight. The slowest measured failover takes 23 s, so up to 7 s could be added. That changes which outages are too long, not the case, and it spends the margin that a loaded machine needs: recoveries here took up to 29.6 s |
| An original that returns after its copy, across a manager rebuild | **Refuted as an impossibility for a copy that Keelson recognizes;** see below. It stands for a block-level clone |
| The original of a block-level clone has stopped | Stands. Only a lease stops a quorum that is cut off, and that makes safety depend on clocks |
| Most clocks are right at a reboot; pauses are reported | Stand. No running clock exists that could contradict them |
| No backup object decays after its last read | Stands |
| `cluster init` runs once | Stands without `--cluster-id`: nothing that answers has any state |
| A running voter has the rows, or a log that continues them | Stands for a bounded log. It costs availability, and no data |
| A field's default never changes | Stands for plain structs. An API with setters could tell an assignment from a read |
| Old tables share no business key | Stands. The earlier release stored nothing that tells the two uses apart |

**The returning original.** H and a copy of O acknowledge a write while L is down. O returns, the manager is lost, and H stays silent. After the rebuild, O and L see what they would
see without a copy, so no *later* decision can be right in both histories. But the copy knew that it was one. If its acknowledgements counted only once a majority *without it* had stored its admission
number, then L would either expose O, or the write would not have been acknowledged. The price is that a partition with a copied directory takes no write while another voter is down.
The guarantees already accept that price for failovers, so this loss is a choice for availability.

It was not built. The rebuild waits for H unless the operator names it with `--missing`, or H fails between its report and the SEAL. An operator who gives H up would
lose the write under the strictest rule too, with `node remove`. The guarantees had not listed `--missing` among the commands that can cost such a write, and now do.
