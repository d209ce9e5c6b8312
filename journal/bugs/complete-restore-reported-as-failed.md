# A complete restore was reported as failed

## Symptom

An independent test of the backup commands found that three 503 responses to the deletion of the pin made the command say
that the table serves nothing, and advise dropping it. The table was complete.

## Cause

The deletion had no retry, and neither had retention. The command took every error of a restore job for a failure.

## Fix

Both are retried for 2 minutes. The command prints a failed cleanup as a warning, and succeeds. A job can also be cancelled,
or lose its repository, after its table has begun to serve, so the status reports the last restore job of a serving table as
succeeded.

## Cost and limits

The command waits for the retries.

## Tests

`TestCompleteRestoreSucceedsDespiteFailedCleanup` fails on `2d6563a`.
`TestRestoreSucceedsIfRepositoryIsLostOnceTableServes` checks the loss of the repository.
