# A backup never finished while terms were shorter than a round

## Symptom

[The promise check](../promise-check-lifecycle.md) met this, and was given 15 s between its changes of settings. An independent
test then moved the primary every 2 s: a backup of 64 MiB stood at 0% after 101 s.

## Cause

A task returned its objects only after 3 s, and the coordinator saved them only after a whole round. Both needed their terms
for that.

## Fix

A task stores its result in the repository, under the checksum of its input, also after its term has ended. Its repetition
continues there, and renews the log hold. For that the upload of a log advances its last entry only once the object is
stored. A restore had the same flaw, and now logs its position after each chunk. The promise check has its earlier timing
again.

## Cost and limits

One more read for each task, a small write for each one that has transferred something, and usually one more manifest for
each backup. One term of partition 0 still had to last for a round and the cut, until [a second fix](backup-job-ends-with-term.md).

## Tests

`TestBackupKeepsUploadsOfEndedTerms` ends the term during every upload. On `2d6563a` the job is incomplete after 60 terms. In
one run of `LifecycleWithStorage` without the pause, all 4 backups and 4 restores ended. That run failed for another reason,
an error code of the Go client that the check did not permit.

## Rejected options and wrong guesses

Shorter slices and checkpoints within a round only move the threshold: a change of settings ends the coordinator's term too,
and then nothing can commit.
