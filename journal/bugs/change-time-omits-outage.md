# After a reboot, the change feed dated changes before the outage

**Found by** an independent check of recorded requests. After an outage of 15 s, changes had times that preceded their writes by 15.9 s: 4 of 60 with the default flags,
and all while the time waited.

**Cause.** Writes continue while a node lacks the time, and the feed stored the node's estimate, the last time in its WAL plus its uptime. Dead letters and `describe` showed the same estimate.

**Fix.** Such a change or message has no time. `TestChangeHasNoTimeWhileNodeLacksIt` and `TestMessageThatArrivesWithoutTimeShowsNoEstimate` fail without that.
A time from the change's age was rejected: it would differ between deliveries, and be wrong again after another outage.

**Cost.** Consumers must expect that value. TypeScript and Python keep their types and get the Unix epoch, so that no existing handler fails and blocks its subscription.
