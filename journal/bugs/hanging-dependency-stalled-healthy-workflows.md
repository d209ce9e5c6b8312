# One hanging dependency stalled healthy workflows

**Found by** an independent test of the connectors, before any release had it. Three of four messages contacted a carrier that was down, and one handler succeeded after 20 s.
65 of 104 healthy messages then waited for over 88 s, against 0.04 s on 0.5.0. A library's own timeout of 40 s had the same effect.

**Cause.** [The window](../backlog-window.md) rested on a wrong guess: that only a queue yields slow answers. One such answer cut the window of first attempts to 1. Each hanging message then held it for 30 s, and the evidence lasted for 16 timeouts.

**Fix.** A queue gives no fast answer to a later task. So a timeout ends the window of first attempts if a later task has got one, and fast answers outnumber the slow ones meanwhile.
The count keeps the window for a pool that wakes its waiters at random. A slow answer also lasts for 16 timeouts only while a task that has timed out still runs, and otherwise for 2.

**Cost.** A backlog of one method gets no window for first attempts beside more fast answers of another method of its type. Its retries keep theirs. The five modelled backlogs reach the same share of the capacity as before.

**Left.** Without any healthy message before the timeout, a hang with one slow answer looks like a queue. In the model, the first healthy messages then wait for 48.5 s.

**Tests.** `TestSlowAnswerBesideHangingHandlersDelaysNoHealthyMessage` and `TestWindowOfHangingHandlersEndsWithItsSlowAnswer`. `TestFirstHealthyMessagesAfterHangingOnesAreNotDelayed` is expected to fail.
