# Frequent changes of a table's settings kept it from splitting

**Found by** the promise check, whose load changes a setting every 2 s. On a starved machine one split [failed 11 times in 4 minutes](../promise-check-features.md).

**Cause.** New settings restart each primary, and a staging belongs to one term.

**Fix.** The settings of a partition wait for its split, and the children then start with them. They wait only until the run is 2 s old, so that a pause of the workflows or
`read_only` stays prompt beside a preparation of minutes. Each run that they end quadruples that time for the next one, so every split ends.

A staging that outlasts its term would need a stored cursor, and every later primary, including one of release 0.5.0, would have to mirror its writes from the first entry on.

**Cost.** `table set` can take 2 s longer, and after repeated aborts as long as one preparation.

**Test.** `TestSplitEndsBesideChangesOfSettings`. Every attempt of a split in the promise check races with the changes again.
