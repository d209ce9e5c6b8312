# Clients refused calls although no node was overloaded

**Found by** runs on 50 and 500 machines, and by independent tests with delayed and capped links.

| Trigger | How it showed | Test on real processes; refusals of 1,400 puts before the fix |
|---|---|---|
| A host pauses its node | 0.13% of the calls on 500 machines failed as "congested" | `TestPausesOfPrimariesRefuseNoCall`; 248 and 317 |
| A path grows after a backlog | Refusals for up to 5 minutes | `TestLongerPathAfterBacklogRefusesNoCall`; 1,002 and 1,060 |
| A heal | 3,288 new calls failed in 10 s | `TestHealRefusesNoNewCall`. With four times its backlog, 3 to 36, and 2 in one of 10 runs after the fix. Those links are overloaded for most of a timeout, so the test has the smaller one. The model `TestBacklogAfterOutageFailsNoCall` fails without the fix |
| An overload of links with 5 ms of queue | 78% goodput, and failures for a minute | `TestOverloadOfShortQueuesRefusesNoLaterCall`, which the old client passes too. `BenchmarkOverloadOfLinks` has the goodput |

**Cause.** One backlog let the Go client take every later delay for a queue, and each such delay renewed that belief. Its limit fell to about two calls a second. After one call had waited for half of its timeout, it refused
others at once. On a short queue it saw no signal at all. The TypeScript client halved its limit for each ping of over 100 ms, and refused calls in the same way. The Python client has no limit.

**Fix.** The limit follows [the primary's reports](../overload-signals.md), which has the measurements, the costs and the wrong guesses. In both clients a delay alone counts only from half of the timeout, up to 1 s,
and a call waits for 7/8 of its timeout. The TypeScript client has no report, because it calls a gateway. Its tests, in `window.test.ts`, are models.
