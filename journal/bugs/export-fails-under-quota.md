# `export` and `import` failed under a byte quota

## Symptom

An independent test of the backup commands found that an export of 24 MB under 256 KiB/s ended after 10 s without a file, and
an import at its first lines.

## Cause

One page, or the pending writes, use many seconds of the quota. The next request then reached its timeout, or the client's
limiter refused it.

## Fix

`Client.ScanTable` and the import repeat a request that was shed for the quota, each time with a new timeout. Other overloads
and outages end them as before.

## Cost and limits

The client recognizes the quota by the text of the node's message, which is now a shared constant.

## Tests

Both halves of `TestImportAndExportWaitForQuota` fail on `2d6563a`.

## Rejected options and wrong guesses

- Repeating after the timeout is not enough. The client's own last retry can be in flight then, and a write with an unknown
  outcome could overtake a later line. So the client returns at the first refusal.
- The first test exported one segment, and passed without the fix. It takes several segments that compete.
