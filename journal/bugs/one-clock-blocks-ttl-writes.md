# With one node down after a reboot, a clock that was 2 s ahead stopped all writes with a time to live

**Found by** an independent test of commit 013b998, which caused it.

**Cause.** A median wider than 1 s counted as having no upper bound, although a majority had given one.

**Fix.** The leader sends that bound, and a time to live starts there, which is never early. One wrong clock of the two sets it, so it
applies only up to a width of a minute, and only after the other nodes have had 10 s to report. Without that limit, a clock that is
a month ahead would [extend lifetimes](leader-change-extends-ttl.md) by a month.

**Cost.** In that state a lifetime is up to a minute longer. A larger disagreement is still refused, and so is `cluster accept-time`.

**Test.** `TestLifetimeStartsAtUpperBoundOfWideMedian`.
