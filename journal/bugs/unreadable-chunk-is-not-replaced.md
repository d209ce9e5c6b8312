# A backup did not replace a chunk that the server could not return

## Symptom

An independent test of the backup fixes flipped a bit of an inherited chunk in a SeaweedFS volume. `backup create` failed after
2 minutes, and `backup verify` kept retrying.

## Cause

`fc34da4` was tested with a mock that returns the damaged bytes. A store with its own checksums ends the response instead, which
counted as an outage.

## Fix

An object is unreadable if three reads within a second end early, or with `EIO`, at one offset, and the header can then be read.
A backup uploads that partition again, and `backup verify` names the object.

## Cost and limits

A transient fault with that pattern costs a needless upload. A server that answers with status 500 still needs `--full`.

## Tests

`TestBackupReplacesUnreadableObjectOfItsParent`. `EIO` has no test.

## Rejected options

- Counting it as data loss would end a restore that a retry can complete.
- Uploading again after any failed read would turn each outage into a full backup.
