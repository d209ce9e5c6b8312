# An independent check of requests, history, the feed, splits, zones and the assumptions

[The check](promise-check.md) predates these features: it sent no request, read no history, had no subscription and split nothing.
A model that wrote none of the product compared it with the brief, the README, the guarantees and the guides, and added what follows.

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
`subscription tail`, the gap after `discard-lost`, the erasure of the feed's bytes, and the TypeScript and Python SDKs.

## Method

The final items already name every committed write and step, so they also give the exact feed and history. Nothing is taken from the product's own account.

| Subscription | Consumer | Purpose |
|---|---|---|
| `live` | The worker processes, which the faults hit. One call in 50 fails after a prefix of its changes | Failovers, duplicates and order |
| `delayed` | Starts after the round's faults | Its backlog passes through every copy, repair, split, purge and full disk |
| One for each round, with a retention of 5 s | Starts after 0 to 7.5 s | It must get everything, or a prefix and a gap |

- **"No attempt after the timeout" has no bound in real time,** because a pause can hold an attempt in transit. The check uses times that certainly precede the
  attempt's start at its node: the start of the worker process, the end of a pause of the workflows, and the resumption of a restored table. The same holds for purged changes.
- **A wrong guess: a put arrives as a put.** One whose expiry time has passed at its commit arrives as a delete. That is correct, and the guide now says so.
- **A change of settings aborts a split,** since it restarts the primaries. The lifecycle load changes one every 2 s, and on a starved machine one split failed 11 times in 4 minutes.
  Only its first attempt now races with those changes. The manual now states the rule.
- A split needs every replica, so its timeout starts when the round's faults have ended. The operator of the `Recoveries...` clusters follows no split, so there the splits come first.

## The assumptions

Each was attacked with the question whether any protocol could avoid the loss. These verdicts come from reading the code and its tests.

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
