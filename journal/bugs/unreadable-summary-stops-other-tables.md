# An unreadable summary failed the backups of another table

## Symptom

An independent test of the backup fixes flipped a bit of a dropped table's summary in a SeaweedFS volume. Another table's
`backup create --full` failed after 2 minutes.

## Cause

Since `363eb08` a backup reads a summary of each table to list its predecessors. It tolerated wrong bytes, but no failed read. The
progress object had the same flaw.

## Fix

A backup needs neither, so it skips both after any error. `backup list` reports an
[unreadable](unreadable-chunk-is-not-replaced.md) summary like a damaged one.

## Cost and limits

A skipped predecessor expires later. By reading, a request for another table's summary that is never answered can still fail a job.

## Tests

`TestUnreadableSummaryStopsNoOtherTable`.
