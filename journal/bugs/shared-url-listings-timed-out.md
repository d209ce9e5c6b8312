# With 50 tables at one S3 URL, restores and listings timed out

## Symptom

An independent test of deployments gave 50 tables a week of backups at one URL, with 100 ms for each page of a listing. `backup restore`, `verify` and `list` failed after 10 s, and a backup of one item took 42 s.

## Cause

Every listing read all of `backups/`, in sequence, and filtered it afterwards. `backup list` did so for each page.

## Fix

A job lists its table's prefix. A selection by name gets the table IDs from one listing with the delimiter `-`, and lists 32 tables at a time. A compatible server may mishandle that delimiter, so the names in `tables/`
are added. A page starts at its token's table, and the node applies `--table`.

## Limits

An S3 directory bucket takes only prefixes that end with a slash, so it is still listed whole. It is recognized by its name's suffix, and was not tested. A selection by name still lists every summary, so its time grows with
the number of tables, at a 32nd of the rate.

## Test

`TestJobAndListingOfOneTableIgnoreOtherTables`.
