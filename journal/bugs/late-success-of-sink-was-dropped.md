# A sink behind a connection pool repeated its inserts without end

**Found by** an independent test of the connectors. 20,000 effects waited for a sink with 10 connections and 60 ms for each insert, whose wait for a connection ignored the cancellation. 4,800 were acknowledged in the first 30 s.
The rest then stayed undelivered while the sink ran at its full rate. 0.5.0 did the same.

**Cause.** A success after the timeout was dropped, and the retry joined the end of the sink's queue, where it timed out too. The change feed already accepted late successes.

**Fix.** A late success removes its effects if they are still the first of their outbox, which their sequence number and version show. A retry that is in flight is cancelled.

**That alone failed.** A shard remembered only its last 1,024 cancelled tasks, and the retries displaced those that were about to be answered: 12,468 effects stayed undelivered.
It now remembers 8,192 deliveries. While 64 of a sink are unanswered, its retries wait, for 30 s to 8 minutes, or until a delivery succeeds in time.

The finder's 20,000 effects then ended after 210 s and 31,374 inserts, where the sink needs 120 s.

**Cost.** After an outage in which a sink's handlers never return, its retries can wait for as long again, unless a new effect succeeds or the worker restarts.

**Not built:** a window for a sink's retries, as messages have. Deliveries that hang would then hold the permits of all retries of that sink.

**Tests.** `TestLateSuccessOfSinkRemovesOnlyItsOwnEffects` and `TestSinkWithLongQueueWorksOffItsBacklog`.
