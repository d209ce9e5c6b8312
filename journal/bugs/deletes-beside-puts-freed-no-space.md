# Deletes of large values freed no space if their flush had puts at higher keys

**Found by** an independent test of full disks. It deleted 120 MB in items of 100 kB just after 3 MB of puts, and the runs still had 112 MiB two minutes later. Release 0.5.0 has the bug too.

**Cause.** An extent's index has only the total of the bytes that its deletes hide. `measureBaseMerge` divides it among the slices of the base run by the extent's own bytes. The deletes had a few kB, so nearly all went to the slice of the puts.

**Fix.** The writer also ends an extent once its deletes hide `MaxExtentBytes`. The estimate is then wrong by at most that size and one row for each extent. No format changes.

Dividing the total by the base run's bytes would fix stored extents too. But the deletes of one queue, in an extent with scattered puts, would then cause rewrites of the whole partition.

**Cost.** Until their merge, deletes of large values take about as many extents as those values. An extent that an earlier release wrote, or that a copy's chunk has sliced, keeps its estimate until it is merged.

**Test.** `TestDeletesOfLargeRowsBesidePutsAtHigherKeysFreeSpace`.

**Wrong guess.** The first test passed without the fix. The merge of the puts' slice made their file sparse, and its rewrite gave the deletes an extent of their own.
