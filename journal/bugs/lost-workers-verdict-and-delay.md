# A message that ends its worker was never parked, and a crash loop outlasted itself

**Found by** the review of [the backoff after lost workers](../lost-workers.md), which lists both as its costs. Such a message caused about 14 exits in its first
hour, and its workflow refused calls until an operator acted. Workers that were killed repeatedly for a time T delayed healthy work by up to 1.7 T more.

**Cause.** The node used one fact, that the worker ended while the task ran. That is true of a culprit and of a crash loop alike, so it could neither
park the first nor cap the backoff for the second.

**Fix.** The missing fact is whether the worker survives *without* the task. After a backoff, a task now also waits until a worker has been connected for
as long as that backoff, up to a minute. In a crash loop the task soon stops being sent, and its backoff stays near the workers' lifetime. A culprit finds a
healthy worker each time. A message parks after five consecutive isolated losses, each within an eighth of the uptime before its start. Kills at a fixed interval cannot
produce two such losses in a row, because the required uptime doubles.

| Alternative | Why not |
|---|---|
| Cap the backoff | Many culprits then keep every worker young, and starve healthy work |
| Park after isolated exits of distinct processes | A crash loop with another cause has those too |

**Results,** in the engine's tests. A handler that exits at once parks at the ninth exit. After ten minutes of kills every 1 to 14 s, a message, a `Run` function and a delivery all
start again within 7 to 30 s, and nothing parks.

**Cost.** After a fix is deployed, work with a backoff waits up to a minute for the new worker's uptime, unless an operator retries it.

**Left.** Kills every 17 to 60 s can leave a delay of 30 s to about two minutes. A `Run` function, a sink or a call that ends its worker is never parked, and a `Run`
function that does so after over 30 s has no backoff: it looks like any resident on a worker that is restarted. The count of five is in memory, so a failover restarts it.

**Tests.** `TestMessageThatKeepsEndingItsWorkerParks` and `TestRepeatedKillsOfWorkersParkNothingAndLeaveAShortDelay`.
`TestMessagesThatEndTheirWorkerLateParkOnlyTheirWorkflows` replaces a test that required the culprits not to park.
`TestWorkRunsWithin30SecondsOfKillsEvery28Seconds` and `TestRunFunctionThatEndsItsWorkerAfter30SecondsBacksOff` are expected to fail.
