# Deletes freed nothing after another program had filled the disk

**Found by** [the tests of the engine](../engine-testing.md), which left it as a limit.

**Cause.** Deletes free space only through a flush and a merge. Those relied on the reserve, which was merely free space that the node left
alone. A running node had 2 MiB of ballast.

**Fix.** `BALLAST-reserve` holds up to three quarters of the reserve: half for a flush, and a quarter for a merge. It counts as available, so a disk is
full at the same point as before. The node frees it when the disk is full and has stopped filling, because a program that is still writing would take it too.
A file of fixed size was rejected: 768 MiB for each empty node is too much for a development cluster. It grows with the node's data instead.

Three nodes, each on a tmpfs of 1 GiB, had 200 or 215 MiB of items when a file filled the rest. One run for each size:

| | Items read | Deletes still refused after 20 s | Writes resumed |
|---|---|---|---|
| Before | all | 402 of 800, 425 of 860 | not within 70 s |
| After | all | none | after 28 s and 6 s |

**Cost.** Tools such as `df` show that space as used. Nodes that share a disk each hold their own.

**What remains.** A program that takes every freed byte also takes those of the deletes. A backup's log hold can still fill a disk down to its
reserve, where the node ends the hold.

**Tests.** `TestDeletesFreeSpaceBesideItemsThatStay`, `TestReserveIsHeldUntilDiskStopsFilling`. A first version of the former deleted all items, and
passed without the fix: a merge without survivors needs no space.
