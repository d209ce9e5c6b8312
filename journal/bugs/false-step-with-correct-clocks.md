# Two steps that no clock had made

**Found by** the simulator's check "false step".

## A resumed outage became a step of running clocks

**How it showed.** Seed 6325 with `-focus disk` at 0aa45c3 had a pending step of 1.1 s, although the cluster's time was right. With an outage of 25 hours, a new time to live was 25 hours too long.

**Cause.** A new leader resumed the pending step of an outage. A node whose clock covered that outage then raised the time and closed the gap, but the step stayed until a majority had reported.

**Fix.** The leader drops that step when such a node closes the gap. The test is `TestRunningNodeEndsResumedStepOfOutage`.

## Delayed heartbeats took a new cluster's time back

This was the first guess for that seed. It was wrong there, but is a bug too.

**Cause.** A cluster without tables follows the median's lower bound at once. Heartbeats that were delayed by 1.2 s lowered it by as much. If the first table followed, the lag became a gap, and from 6 s on an outage.

**Fix.** The time stays if the bounded samples of a majority contain it. The test is `TestDelayedSamplesBeforeFirstTableAreNoStep`.

A node's first sample has no upper bound, so its delay cannot be told from a clock that is behind, and [still has that effect](delayed-first-samples.md).

**Cost.** None for either fix.
