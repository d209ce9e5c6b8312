# A timer that a step set ran after a later one

**Found by** an independent test of workflows. Both timers became due during a slow step.

**Cause.** The schedule had handed the workflow the later timer, and the next step began before it reached the new one.

**Fix.** A new timer enters the workflow's [cache](timers-read-after-each-step.md), and runs from there if a later one is due.

**Test.** `TestNewTimerPrecedesLaterDueTimer`.
