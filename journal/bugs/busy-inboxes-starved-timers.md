# Workflows whose inboxes never became empty starved all other work of their type

**Found by** an independent test of the promises. 1,850 workflows on one shard each kept three messages, with handlers of 2 s. 1,793 of them ran every message. On three further workflows,
a timer, a request's timeout and an acknowledged message had not run after 60 s, while 67,000 later messages had. With 1,700 busy workflows all ran within 1.1 s.

**Cause.** A workflow kept its permit until its inbox was empty, and the schedule starts nothing without a free permit. Chains of timers already yielded. By reading, an outbox of a sink did the same.

**Fix.** While the schedule waits for permits, a workflow that has held its own for 1 s gives it up after a step, and its wake entry moves to the present. An outbox does so after each delivery.

**A wrong guess.** "The schedule waits" was first the length of the pool's list of queues. The first release resumes every queue, which empties that list, so only one workflow yielded in each batch of results.
A pool now counts as contended for one sweep interval after that.

**A further independent test** starved the type with residents, and with three periodic timers on each workflow. Due timers now return to the schedule too. A workflow with a waiting call continues without its permit.

**A third test broke that change in three ways.**

| Find | Cause | Fix |
|---|---|---|
| A due timer never ran | Its step had a conflict, and the yield took it for handled | Only a committed step yields |
| 12,000 timers of residents started at once, and half timed out | Residents took no permit at all | Only their messages take none, which never waited for one. They yield like others: continuing without a permit restarted 6,726 `Run` functions with five timers each |
| Other timers still starved | A timer behind a long inbox returned to the schedule, and took the next permit for a message | With messages left, only the wake entry returns |

**Cost.** In a backlog, a workflow with several messages writes its control record once more each second. Without a backlog, the check is one comparison for each step.

**Tests.** `TestBusyInboxesStarveNoTimerOrMessage`, `TestPeriodicTimersAndResidentsStarveNoMessage`, `TestTimerWhoseStepConflictsInBacklogRunsAgain`, `TestTimersOfResidentsTakePermits` and `TestBusyOutboxesStarveNoEffect`.
