# With several tables at a URL, exhausted versions needed their remedy several times

**Found by** an independent test of restores. Drills restored N tables in turn from one URL. After 159 restores, each of the first N remedies allowed only N - 1 more. Release 0.5.0 needs it once.

**Cause.** The marker counted only if no range was left above the original's latest restore. A table just below the limit claimed above that, and so exhausted the emptied URL again.
The marker also named no table, so one table's restore could consume the consent for another.

**Fix.** A marker's number holds a table and an epoch, and it counts at any distance from the limit. The error reads the claims, and names a marker for each table's highest one.

**Rejected.** One lasting marker for the URL would also waive the later restores from other URLs. Separate claims for each original would be invisible to a restore by 0.5.0.

**Cost.** One more listing for each restore. A refusal reads up to 477 small objects. A table whose latest claim is from before a manager rebuild can still need the remedy again, since the error assumes ranges of the present size.

**Tests.** `TestOneRemedyReleasesVersionsOfAllTablesAtURL` and `TestClaimExceedsLatestRestoreAndOriginal`.
