# A node's restart ended an import that waited for a quota

## Symptom

An independent test of the backup fixes restarted one node during an import under a quota. The import ended with exit code 6,
which is truthful. It also fails on `2d6563a`.

## Cause

Once an attempt was uncertain, the client kept the write within its first deadline and its retry budget, while the other writes
used up the quota. `quota.RetryWhileExceeded` repeats only a write that was certainly not applied.

## Fix

For such a caller the client continues an uncertain write with the same session, and each refusal for the quota restarts its timeout.
If the wait outlasts the session, the primary says so, and refuses every attempt with that session from then on. Only then does the import
repeat its puts as a new operation.

## Cost and limits

Such a write can be applied twice, before any later line with its keys. Other callers of the client are not affected.

## Tests

`TestImportWaitsForQuotaAfterCrashOfPrimary` fails without the fix. `TestUnknownOutcomeIsRepeatedOnlyAfterItsSessionHasExpired` covers the repetition.

## Rejected options

- If the import repeats the write as a new operation at once, a delayed first attempt could overwrite a later line with the same keys.
- A request ID for each write prevents that, but stores a record for each imported partition key.
