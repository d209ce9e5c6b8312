# `import` reported wrong outcomes

## Symptom

Independent tests of the clients and of the backup commands found or suspected these:

- Exit code 5, "nothing was applied", with about 150 of 200 lines stored.
- An `expire_time` in the year 10000 UTC failed the earlier lines of its write, and one in the year 1 meant no expiry.

A test of a related suspicion showed that an import succeeds although its table was dropped and created again halfway.

## Cause

The exit code was that of the first failed write. The parser checked only the lower bound, and took Go's zero time for an
absent one. The table's ID was compared only with a checkpoint.

## Fix

A failure that would have code 5 has code 6, also in the retry of all stuck workflows and in the wait after a restore. The
parser checks both bounds. An import and an export compare the table's ID at their end.

## Cost and limits

An import that has in fact written nothing can have code 6.

## Tests

`TestPartialImportDoesNotReportThatNothingWasApplied`, `TestInvalidLineIsNamedAndLosesNothing` and the import in
`TestTransfersFailIfTableIsReplaced` fail on `2d6563a`.

## Rejected options and wrong guesses

The suspicion was that `Client.ScanTable` can mix two tables, and a check was written for it. Its test showed that the page token
already holds the table's ID, so it was removed. Only the first pages of separate segments are not tied together.
