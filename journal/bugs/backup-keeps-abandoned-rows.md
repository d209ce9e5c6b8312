# A backup across a forced recovery kept rows of the abandoned history

## Symptom

One independent test suspected this from the code, and another showed it. A partition was recovered from a lagging voter
while a job ran. That backup and all later increments had a write that the table had lost, and lacked an item that it had.
`backup verify` passed.

## Cause

A task checked that the log has the entry before the chunks. The chunks reflect later entries, of which only the index was
stored, and the new history reaches that index with other entries.

## Fix

A base stores the identity of the last entry that it reflects. If the log lacks that, the chunks are compared with the rows.
A base of `2d6563a` has no such identity, so it is compared once if its partition has a fork. That is meant to repair the
chains that are already wrong, and has no test.

## Cost and limits

One read of a log entry for each chunk. Existing backups that span a forced recovery stay wrong.

## Tests

`TestBackupAcrossForcedRecoveryHasNoAbandonedRow` fails if the check is removed.

## Rejected options and wrong guesses

That test passes on `2d6563a`: with one partition, the checkpoint is lost together with the entries. It reaches the defect
through [the stored progress of tasks](backup-starved-by-short-terms.md). The independent test had two partitions, and passes
now.
