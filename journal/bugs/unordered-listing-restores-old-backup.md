# An unordered listing made a restore take an old backup

## Symptom

An independent test of the backup commands found that a restore from an S3 mock that lists in hash order succeeded with an
old backup, and that retention deleted almost nothing. Amazon documents such listings for directory buckets.

## Cause

`listNames` assumed key order, and stopped at the first key beyond its range. The choice of the newest backup and of the
parent, retention and the presence check all relied on it.

## Fix

It reads the whole listing, and sorts it.

## Cost and limits

Retention lists a whole directory instead of its beginning. No real directory bucket was tested.

## Tests

`TestUnorderedListingRestoresNewestBackup` fails on `2d6563a`.
