# Restores from two URLs issued the same versions

## Symptom

An independent test of a table's life cycle restored one table from a local URL, and later from an off-site one. Both got the version epoch 192, and a write on the condition of a version
of the first table was applied to the second.

## Cause

Only the claims at a URL ordered the restores. A restore also took the original's reach from the backup's manager generation, although the original may have been
rebuilt and recovered since.

## Fix

The store list keeps the epoch of the latest restore of each original, so it outlasts a drop and a manager rebuild. It needs no commit of its own: a table gets partitions only
once a confirmed list names it. A restore claims above that epoch, and above what the original can have reached in the present generation. The manager creates
the table only if the latest restore is still the one that the node has read, and the client's next attempt claims again otherwise. [That rule wasted versions](concurrent-restores-exhausted-versions.md), and was replaced.

## Rejected options

- One epoch for the whole cluster allows 159 restores of all tables together.
- An epoch that never falls ends a nightly restore drill after five months, and with it every real restore of that table. The remedy at that limit is to delete the unused claims, so
  the record has a hash of its URL, and gives way to the claims there once it leaves no room. [A marker has replaced the hash](emptied-url-repeated-versions.md).

## What remains

- A restore into another cluster from another URL shares no storage with this one, so nothing can order the two.
- Below cluster version 6, and for tables that were dropped before it, there is no record.
- An original that keeps running can pass its restore after two further manager rebuilds and a forced recovery. The two share a version only if the restore has a forced recovery too.
  The original does not know of a restore elsewhere, and 15 bits have no room for all that it could reach. Refusing its forced recovery would lose its data instead.

## Cost

One more call to the manager for a restore, and about 20 bytes in the store list for each restored original. Concurrent restores of one original create their tables in turn.

## Tests

`TestRestoresFromTwoURLsIssueRisingVersions`, `TestLatestRestoreOutlastsDropAndRebuild` and `TestClaimExceedsLatestRestoreAndOriginal`.
