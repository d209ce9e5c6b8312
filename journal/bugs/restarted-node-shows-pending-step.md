# Handlers on a restarted node saw a step of running clocks

**Found by** the independent check of the promises, in the scenario "step of most clocks". Three of five clocks were a year ahead, the manager and two nodes restarted, and
handlers saw that year for 0.2 s. No cold start had happened. The cause is from reading the code, and a unit test confirms it.

**Cause.** The delay of a Promote or of a slow response is unknown, so a node that has a gap keeps one. It also took the reading's pending step, and with a gap that step is the present time.

**Fix.** Such a node omits the pending step of a reading that has no gap. **Cost.** It refuses a time to live until its next timely heartbeat response.

**Test.** `TestDelayedReadingTurnsNoStepIntoPresentTime`.
