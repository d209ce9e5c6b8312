# With several tables at a URL, exhausted versions need their remedy several times (open)

**Found by** an independent test of restores. Drills restored N tables in turn from one URL. After 159 restores, each of the first N remedies allowed only N - 1 more. Release 0.5.0 needs it once.

**Cause.** `claimVersionEpoch` reads the marker only if no range is left above the original's latest restore. A table just below the limit claims above that, and so exhausts the emptied URL again.

The marker also names no original, so by reading one table's restore can consume the consent for another. No fix was tried, and there is no test.
