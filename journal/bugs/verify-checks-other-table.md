# `backup verify --table T` verified another table, or failed because of one

## Symptom

An independent test of the backup commands found that the command succeeded for a table without a backup, if the URL held
exactly one other table. One damaged summary also failed the restores and verifications of all tables at its URL.

## Cause

Verification shared the selection of a restore, for which `--table` may be a new name. That selection read the newest summary
of every table ID, and returned the first error.

## Fix

Verification requires that the selected backup is of `--table`, also with `--backup`. A restore's message names its source
table. The selection takes a table's name from its newest intact summary, and fails only if the damaged one could be the
requested backup. Its error names `--backup`.

## Cost and limits

A table ID without any intact summary has no known name. It could be a newer table of the requested name, so the selection
still asks for `--backup`.

## Tests

Both halves of `TestSelectionConsidersOnlyTheNamedTable` fail on `2d6563a`.
