# A node's restart ends an import that waits for a quota (open)

## Symptom

An independent test of the backup fixes restarted one node during an import under a quota. The import ended with exit code 6,
which is truthful. It also fails on `2d6563a`.

## Cause

Once an attempt is uncertain, the client keeps the write within its first deadline and its retry budget, while the other writes
use up the quota. `quota.RetryWhileExceeded` repeats only a write that was certainly not applied.

## Rejected options

No fix was implemented.

- If the import repeats the write as a new operation, a delayed first attempt could overwrite a later line with the same keys.
- A request ID for each write prevents that, but stores a record for each imported partition key.

## Tests

`TestImportWaitsForQuotaAfterCrashOfPrimary` is expected to fail.
