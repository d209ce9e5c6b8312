# One stalled URL stopped the backups of all tables

## Symptom

An independent test of the backup commands found that a backup of 20 items stood at 0% after 170 s, while another table's
uploads got no answer, or its reads of a directory were blocked.

## Cause

All tables share a node's transfer slots. A stalled upload held one for 2 minutes, and a blocked system call for ever.

## Fix

If no slot has been acquired for 9 s, a table without one gets a reserve slot. A file system call is abandoned at its
timeout, and its buffers are not reused. A directory gets no further call while abandoned ones hold 16 MiB, which also bounds
their threads. A queued task whose term has ended starts no transfer.

## Cost and limits

A healthy table waits up to 9 s, and then has one slot on each node. There are 4 reserve slots, 2 for one URL, each with the
memory of three chunks outside the share of backups. Further tables that stall at two or more URLs can use them up; the
others then compete for each slot that times out. FIFOs stood in for a hung mount.

## Tests

`TestStalledUploadsStopNoOtherTable` fails on `2d6563a`. `TestBlockedFileCallsEndWithTheirContextAndAreBounded` covers the
directory.

## Rejected options and wrong guesses

Slots for each URL would multiply the memory by the number of tables in plain use. Half of the slots for each URL would halve
the speed of a lone backup.
