# Delayed first samples of a new cluster count as an outage

**Open. Found by** the analysis of [another false step](false-step-with-correct-clocks.md), and reproduced on the estimator.

**Symptom.** The first heartbeats of a majority take 7 s, and the first table precedes the next ones. With correct clocks, a step of 7 s is then pending. A delay of 6 s leaves none.

**Cause.** A first sample has no upper bound, so the time starts behind by its delay. Once a table exists, later samples may raise it by at most 6 s without a step.

**Attempt.** Without that limit the step disappears, but `TestCorrectionOfFirstMedianAcceptsNoPendingStep` fails: clocks that jump by an hour after their first sample move the time at once.
Not tried: comparing the nodes' monotonic clocks across the two samples, which a change of the leader would defeat, and delaying the first table until the median is narrow.

**Test.** `TestLongDelayOfFirstSamplesIsNoStep` is expected to fail.
