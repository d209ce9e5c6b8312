# A change of the manager's leader extended new times to live

**Found by** two independent tests. With one clock of five a year ahead, 507 of 2,514 items stored an expiry time a year late. With correct clocks, a restart of the
managers and one node added 60 s, and a leader change added 1 s.

**Cause.** A new leader began as after a cold start, and in that state any one clock raised the suspected lag. A time to live started at the cluster's time plus the
uncertainty of timers. For a timer that number only bounds a wait, so it was generous. For an item it was stored for good.

**Fix.** A time to live has its own start: the cluster's time, or the median while a step forward is pending. If the time has no upper bound, the write is refused with
`unavailable`, which clients retry. A workflow that ends then gets its end time from the next scan of the retention. A new leader closes its gap with the
first heartbeat in which a running node echoes that leader's ID. The echo proves that the process lived in this term, which replaces the rule that reports must keep arriving for 5 s.

**Cost.** Writes with a time to live wait for one or two heartbeats after a cluster's creation and after a reboot. After a reboot of all machines they fail for as long
as no majority agrees, as with one node of three down and another one wrong. Starting at the median's upper bound would always answer, but in such a tie that bound is the wrong clock.

While a step is pending or a gap is open, the primary's own clock picks the start within 1 s above the median. The median is a lower bound, so it alone would
end a time to live early by a message delay, and a fixed second would extend every one although all clocks are right.

**Tests.** `TestLeaderChangeExtendsNoLifetime`, `TestLifetimeStartsAtMedianDuringPendingStep` and `TestUnboundedGapRefusesOnlyWritesWithTTL`. The simulator now
checks every expiry time that a read returns: it may gain 10 ms with correct clocks, and 2 s with one wrong clock.
