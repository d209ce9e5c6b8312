# Handlers saw a step that the manager's log did not have

**Found by** a review of [an earlier fix](second-reboot-takes-time-back.md), which relies on the committed step.

| Cause | How it showed | Fix | Test |
|---|---|---|---|
| A step of running clocks becomes handlers' time at a reboot. The log said so only after up to 10 s | After another reboot in that time, one clock of a bare majority took handlers' time back by 50 s | That change is committed at once | `TestSecondRebootTakesNoStepFromBeforeFirstBack` |
| A response that had waited for one command carried the step of a later one | A node received an outage of an hour before its commit | The leader sends no time until then | `TestNodeLearnsOutageOnlyAfterItsCommit` |

**Wrong guess.** The second window seemed to be open for every heartbeat, but no simulated schedule hit it: a response already waits for the commands that precede its heartbeat.
So the test drives the leader directly.

**Cost.** After an outage, the handlers of a node can wait for one more heartbeat.
