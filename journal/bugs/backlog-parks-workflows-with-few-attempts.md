# A backlog can park healthy workflows that have few attempts (open)

**Found by** an independent test of backlogs. With `MaxAttempts` 1 and a timeout of 2 s, 4 to 10 of 4,000 workflows parked (3,849 in 0.5.0).

**Cause.** In a traced run, the shard that parked them had never had a slow answer from the worker: its tasks were cancelled in the queue that other shards had filled.
It cannot tell that from handlers that hang, so the timeout of a retry under `RetryLimit` was final.

**Tried.** Delaying late retries while their type has slow answers changed nothing (8 parked), because that shard has none.
The timeout of a first retry beside other retries now parks nothing. In the model, that lowers the parked workflows only from 172 to 140 of 240, and one real run still parked 1. A fix needs the
worker to report that it answers other shards, which changes the protocol and every SDK.

**Test.** `TestBacklogOfOtherShardsParksNoWorkflowWithOneAttempt`, which is expected to fail.

**Cost.** Several handlers that hang together get at least three attempts.
