# A delayed write of a failed import replaced a later line

## Symptom

An independent test of imports held the first write in a TCP proxy, until the import had failed and its repetition had succeeded. The proxy then continued, and the item had the value of the earlier of two lines.

## Cause

The repetition is a new session, so nothing related its writes to those of the first run, which a primary accepts for minutes.

## Fix

Each write requires the version that its first item had before it. The repetition writes that item again before any later line of the partition key, so the delayed write fails. That needs no record, and also covers a killed import.
A write assumes that its item is absent, unless the latest read has found one. After 8 conflicts with other writers it has no condition.

An item that expires is absent again, and a condition on absence then holds. So once a continued import has met a line that expires in its first 3.5 minutes, it waits that long before a line with repeated keys.

## Rejected options

- A request ID stores two more rows for each write, for a day.
- The same session needs each write's issue time, which a partition corrects, and which a killed import has not stored.
- Waiting for the session to expire delays every repetition by minutes.

## Cost

200,000 items of 100 bytes, with three nodes and the command on three cores of a busy machine; the median and the range of six alternating runs:

| Items | Before | After |
|---|---|---|
| New | 2.9 s (2.6 to 5.2) | 3.6 s (2.9 to 9.5) |
| Replaced | 3.2 s (2.9 to 5.2) | 5.3 s (5.0 to 8.3) |

The read also counts towards the table's quota.

## Limits

The wait needs the checkpoint file, and does not allow for an outage of the partition meanwhile. A delayed write can still create an item that an application has deleted since.

## Tests

`TestDelayedWriteOfFailedImportReplacesNoLaterLine`, `TestRepeatedImportWaitsBeforeRepeatedKeysThatExpire` and `TestImportOutlastsOtherWriter`.
