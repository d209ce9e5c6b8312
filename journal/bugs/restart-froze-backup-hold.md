# After a restart, a backup's hold never ended on an idle secondary

## Symptom

An independent test of clocks restarted a node within an hour of a backup. A day later its WAL still had a purged value, and `keelson_erasure_pending` was 1.

## Cause

A hold ends at an age. A replica added the time since its last entry only if this process had appended that entry, so the age of a recovered log stood still.

## Fix

For its holds, such a replica adds the time since the start of the process. The age with which a primary starts is unchanged.

## Cost and limits

None. Each restart of an idle secondary starts the rest of the hour again.

## Test

`TestLogHoldEndsOnIdleSecondaryAfterRestart`.
