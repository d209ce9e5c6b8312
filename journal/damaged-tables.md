# Damaged tables: salvage the file, not the key range

## Problem

In 0.1.0 any failed read retired the node's whole store. One flipped bit on each of two nodes left every partition that they
shared without a quorum. An unreadable sector was no checksum error, so the process exited and met it again after each restart.
A flipped bit in the MANIFEST was worse: Pebble treats an invalid record as the torn end of the log, opens the version before
it, and deletes every table that this version does not list.

The store has to get rid of a damaged block, because the table blocks its compactions, and has to say which keys it has lost.

## Options

| Option | Loses | Verdict |
|---|---|---|
| `DB.Excise` of the table's bounds | every level within the bounds. A level 0 table spans nearly all keys, so three nodes with one flip each would together delete everything | rejected |
| `DB.Excise` of the damaged block's range | one block, and silently more: `determineLeftTableBounds` and `determineRightTableBounds` take a failed seek for "no key on this side" and drop that half of the table. That can hit any overlapping table with undetected damage | rejected after reading excise.go |
| Patch the block in place with a valid one of the same size | one block | rejected: it needs a different forgery for index, filter and footer, and a bad sector may stay bad |
| Restart the process and repair at the start | one block | rejected: a failover of every primary, and replicas in doubt, for one bit |
| Close Pebble, rewrite the table, reopen | one block | chosen |

The replacement has the table's number and sequence numbers, and zero padding before its footer gives it the size that the
MANIFEST expects. So nothing but that file changes, and the same code handles a missing table at the start. The rows of other
levels in the lost range stay until a chunk replaces them. Pebble has no call that evicts a table's cached reader and blocks,
hence the reopening.

Measured on a store of 1.6 GB with 70 tables, on 4 cores of a machine with a load average of 30, for a 32 MiB table: reads pause
for 271, 258 and 286 ms, and commits for 309, 302 and 335 ms. The lost range held 0 to 4 rows of other tables.

## What it took

- **The write stall.** Closing needs a flush, since Pebble's WAL is off. A commit that waits in Pebble's level 0 stall holds up
  that flush, and the stall waits for the compaction of the damaged table. So the store disables that stall and waits for
  32 sublevels itself, outside the lock that a reopening takes.
- **A torn MANIFEST looks like a damaged one,** and one that is cut at a record boundary looks intact. The store therefore saves the
  synced size after each sync, before Pebble acts on the edit. It overwrites that file in place, so that a full disk cannot block the
  edit that frees space. Without the file, as after 0.1.0, it quarantines unlisted tables instead of letting Pebble delete them.
- **Pebble reports only checksum errors as corruption.** A file system wrapper adds EIO, short reads and missing files.
- **Read-ahead spreads a bad sector** over intact blocks. The salvage reads exact blocks, and tries each three times.

## Wrong guesses

- `DB.SSTables` on a read-only instance was to list the tables at the start. It fails as soon as one is missing;
  `DebugCurrentVersion` does not.
- The first test expected each flip in a data block to cost rows. Blocks under a range deletion are never read. The first
  block of a flushed table also holds the progress records, so its loss rebuilds the replicas instead.
- The `DataCorruption` listener was to name every damaged table. The background table statistics read index blocks
  without it, and 2 of 5 runs with random flips on a saturated machine still retired the store. Their errors name the file only in their text.
- The first version called the lost-range file enough for a downgrade. Release 0.1.0 ignores it and would answer "absent" for
  the salvaged rows. A marker of an unknown Pebble format now keeps it from starting until the progress records have the ranges.

## Errors that are not damage

One EIO while the store opened cost all its tables, and so did any error without an errno. The second was found through an import from
quarantine: one EMFILE abandoned the Pebble instance with its lock, the retry got "lock held by current process", and that counted as a
lost MANIFEST. The classification listed what was *not* damage. It now lists what is: a checksum error, a missing or short file, and a read
that has failed for 3 s.

| Where to retry | Verdict |
|---|---|
| In the salvage | Rejected: Pebble is closed then, so every read of the node would wait 3 s for each bad block |
| In the file system below Pebble, 3 s for the first failure in a file and three attempts for the others | Chosen: only the read that met the sector waits |

A test fails each file operation of a start and a scan once, with EMFILE and with EIO, and requires that nothing is quarantined.
An import opens its store read-only, so that no background goroutine can fail, and closes it after a failure. The scan of a quarantined WAL
had the same fault in another form: it took any read error for a gap, so an import could silently end at an earlier entry.

An unreadable page of the WAL reads as zeroes, and the rules for torn writes decide. Calling each one corruption would cost the store ID for a
sector in unused space. But a disk that fails as a whole for a few seconds would then look like an empty tail and be truncated, hence the
limit of 16 pages.

## Left as it is

A damaged footer, metaindex or properties block costs the table's whole bounds, although its data blocks are intact. These are
about 1 KB of a table.
