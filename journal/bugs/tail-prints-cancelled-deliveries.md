# `subscription tail` behind a slow reader printed only repetitions

**Found by** an independent test of the change feed. With 1,000 partitions and a reader of 4 lines a second, none of 40 new changes arrived in a minute, and
2,790 of 3,196 lines were duplicates after ten.

**Cause.** All deliveries waited for one mutex, and ignored their contexts. `tail` printed those that had timed out, and the node sent each again.

**Fix.** A delivery that is cancelled while it waits returns at once, and its lines are encoded only in its turn. All 40 changes now arrive, and none of the 440 lines is a duplicate.
For consumers in any SDK that ignore the cancellation, the node [accepts a late success](slow-consumer-gets-old-changes.md).

**Test.** `TestTailSkipsDeliveryThatIsCancelledBehindSlowReader`.

**Cost.** One delivery is encoded at a time.
