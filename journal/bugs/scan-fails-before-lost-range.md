# A scan page failed for a lost range that it did not reach

**Found by** an independent test of the core. With items 884 to 900 of 1,000 lost, a page of the first 10 failed with `data_loss`, as did the first page of a table scan.

**Cause.** `Loader.TryScan` checked the query's whole range, which for a page ends with the key or the partition.

**Fix.** It scans the intact part before the first damaged range, and fails only if the visitor asks for more.

**Cost.** A scan that does reach the damage first loads the rows before it.

**Test.** `TestScanFailsOnlyIfItReachesDamage`.
