# Claims own a backup URL

## Problem

Copies of a cluster's disks have the same cluster ID and table IDs. Release 0.4.0 inferred who may continue at a URL from a run ID that lived only in
memory, from lists of predecessors, from clocks, and from the newest summary of every other table. Seven fixes had each added an exception, and two bugs were open:
an unreadable summary let a copy continue, and nothing could delete a lost cluster's backups.

## Decision

Record the owner. A job commits a random token in partition 0, and then creates the next claim of its chain with a conditional write
([design](../docs/internals/backup.md#claims)). The run ID is gone from the manager, the agent and the heartbeats.

| Question | Options | Choice |
|---|---|---|
| Is the conditional write atomic? | In gocloud 0.51.0, `fileblob` checks with `Stat` and then renames, under a mutex of the process. `s3blob` sends `If-None-Match: *`, and maps 409 and 412 to one code | A directory uses `link(2)`. S3 repeats a 409. SeaweedFS 4.18 stored exactly one of 8 concurrent writes in each of 20 rounds |
| What happens at cluster version 4? | Writing claims would be invisible to a coordinator of 0.4.0, whose backups then look foreign. Only `last_sequence` lets a copy pass that has backed up to another URL | The token goes where 0.4.0 stores its run ID, in the summary and in the record. Each release then recognizes the other's backups. Summaries keep their predecessors, without which 0.4.0 refuses a reused name |
| How many tokens does a record keep? | One for each URL breaks the move to a copy of the repository, and a claim that the store executes after its attempt has failed | 32 for each URL, and always the one that proved the ownership |
| How does a file copy learn that it is one? | The primary's own doubt also holds for one moved directory, and ends with the term's first entry, so a crash would erase it | The manager sets `suspected_number` in that very entry if every answering replica is suspected. Later configurations inherit it |
| May a restored table continue its chain? | 0.4.0 allowed it, and needed three rules for a restored copy beside its live original | No. It needs one `--full`, which it would upload anyway |
| What does `backup delete` do about a live table elsewhere? | A check of the newest ID alone leaves a running job without its objects | It also stores a claim without a token |

A chain without claims refuses if any table has neither a readable summary nor a claim, because that table may have the chain's name. So one unreadable object can
stop other tables until their first claim. The alternative was the open bug.

## Cost

- A rollback of partition 0 behind its newest claim equals a clone, so it needs one `--full`. The run ID had excused a forced recovery within one run.
- A job makes one more commit, one conditional write, and three listings of `claims/`.
- Old claims are deleted, so a stalled writer can create one with an old number. It is never the newest, and every job confirms its claim before its summary.

At cluster version 4 no claim fences a job, so one whose summary follows a `backup delete` is listed without its objects (`TestSummaryThatFollowsDeletionAtVersion4IsNotListed`).
Two fixes were rejected by reading. A job that withdraws its summary if its parent is gone would do so after its own retention, when a new runner repeats the step. And a deletion of later manifests could delete a complete full backup.

## Wrong guesses

- The code was expected to shrink, and grew: `internal/backup` had 5,462 lines without tests, against 5,012. The claims take about 450 lines, where the inference took 310, because a chain
  without claims needs rules of its own while 0.4.0 is supported. `backup delete` (about 140), the queue, and retention without listings are new.
  A second reading found three redundancies, of about 20 lines: a read of the parent's summary, a listing to delete old claims, and a second version check. The next candidates
  each fix a reproduced bug or meet a goal: the runner that outlasts its term, progress objects, retention without listings, reserve slots, and the retried deletion of a pin.
  With splits it has 5,676 (4,742 against 4,183 without comments and blank lines). A third search found no repeated run of six lines beyond imports, and no function without a caller. **The goal is missed.**
- The random model first expected every job with the newest claim to succeed. A copy from between the commit of a token and its claim shares that token, and
  the check of the preceding backup is what separates the two.
- `backup delete` first deleted the manifests together with the partitions. After one refused deletion, its repetition found no trace of the table and failed.

## A reproduction that no longer applies

The script for a restore that misses a rolled-back partition rolls a voter back with a file copy, and waits for a failover onto it. That voter is now suspected, so
the failover correctly waits for the former primary, and the set-up times out. With that primary started after 25 s, the restore has all 800 items.
`TestRestoreRefillsRolledBackPartition` still covers the refill. A second reading repeated that run, and confirmed that the script rejects a correct design.

## Independent test

Unchanged programs ran as separate processes, with 24 writers, a schedule of 1 s, and a `--keep` of 6 or 20 s. The checker verified listed backups at random, and compared restores with the acknowledged writes.

| Run | Faults | Verified | Restored | Result |
|---|---|---|---|---|
| SeaweedFS | 34 kills, pauses, cuts, moves and restarts of all processes, with and without their memory marks | 259 | 51 | No job failed. The next backup was listed within 22 s |
| 0.4.0, upgrade, rollback, upgrade and finalization, in a directory and on SeaweedFS | Those, also between any two nodes' upgrades | 1,475 | 134 | No job failed |
| A cluster and its file copy, running at once at one URL | 80 takeovers, most with a paused or killed coordinator | 1,645 | 69 | The copy wrote nothing before its `--full`. No listed backup was incomplete or mixed |

None of them found the bugs. Reading and aimed tests did:

- **One moved directory could discard the tokens.** The manager looked for an unsuspected answer after it had cleared the answers, so any suspected source sufficed. The first test passed because its
  failover took another source (`TestRemovedVoterNeitherDiscardsNorKeepsTokens`).
- **`backup delete` listed the backups only before its claim.** A backup that ended in between stayed listed, without objects. It now lists them again
  (`TestDeleteSparesObjectsOfBackupThatPrecedesItsClaim`). A job of a live table that is between its last check and its summary can still list such a backup, so the manual says to unschedule first.

The changed tests were read too. Those that expect a refusal and one `--full` follow the changed promise, and still check the restored data. Two tests of copies give the original a long
`--keep`, because a takeover now expires a running original's backups, also those without one. That is weaker than 0.4.0, and the manual and the changelog now say so.
The deleted tests were of intermediate backups, preemption, listings of modified objects and programs of 0.3.0. The upgrade test had lost its deletes and its check of pins, and has them again.

## Admin calls

The horizon of a backup call is the table's ID and the hash of its latest recorded call. A counter would have been a new stored field, which a coordinator of 0.4.0
does not advance. A restore may not know its table's name, so it carries the IDs of all tables that are being restored, and needs them only to resume an ended job.
