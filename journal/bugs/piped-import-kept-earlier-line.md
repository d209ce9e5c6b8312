# A delayed write of a piped import replaced a later line

## Symptom

An independent test of imports held a write whose first line had expired, until the import had failed and its repetition had succeeded. The write then replaced a later line.

## Cause

The write's condition was that its first item is absent, and an expired item is absent again. [The wait for that case](repeated-import-kept-earlier-line.md) needs a checkpoint file, which a pipe has only with `--checkpoint`.

## Fix

The condition is on the write's item that expires last. The first fix chose it line by line, and a second independent test expired the chosen item with a later line of the same write.
Each key's last line now counts, which takes a small map for each write.

If even that item expires within 7 minutes, the write requires the version of one item that exists, or the absence of all. A condition on each item [caused a bug](expiring-items-removed-import-guard.md).

## What remains

Without a checkpoint, the write is still applied if a later line makes its guard expire, since the item is then absent again. No condition tells that from its first absence.

Treating each piped import as repeated would close this. It would also make a first import wait 3.5 minutes if it has an expired line, and a repeated key or over 500,000 lines. That was not built.

## Tests

`TestDelayedWriteWithExpiredFirstLineReplacesNoLaterLine`, `TestDelayedWriteThatExpiresItsFirstItemReplacesNoLaterLine` and `TestDelayedWriteOfOnlyExpiredLinesReplacesNoLaterLine`.
`TestDelayedWriteWhoseItemLaterWriteExpiresReplacesNoLaterLine` is expected to fail.
