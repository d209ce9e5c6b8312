# A failover skipped a holder that was starting

**Found by** the simulator, as a lost committed entry after a rollback. Its seed does not apply to this code, so unit tests reproduce the schedule.

**Symptom.** The manager sent PROMOTE without the only holder of committed entries, although it had just admitted a heartbeat of that holder.

**Cause.** Three gaps in the [extension for a returning holder](returning-holder-skipped.md):

- A holder counted as returned only once it was active. Its check of the peers' marks can take a second before that.
- Only the first return in a wait counted, even if it was early and of another holder.
- The choice was final before the commit that clears the sealed waits, and PROMOTE followed that commit whatever had arrived meanwhile.

**Fix.** When the wait ends, a holder that became reachable in the last 3 s, or that sends heartbeats without executing commands, extends it.
All returns share one extension of at most 3 s for each source. The choice is repeated after the commit, with the cleared waits still in memory.

A bound of "the wait's deadline plus 3 s" would have needed no state, but the deadline of a restart wait is unknown once it has passed. An extension for each holder would exceed
30 s with five voters. A holder that is heard but gives no answer within the extension is still skipped.

**Cost.** The bound of 3 s is unchanged. It now also applies beside a holder whose disk has stalled.

**Tests.** `TestFailoverWaitsForHolderThatIsStartingAtDeadline`, `TestFailoverWaitsForSecondHolderThatReturnsBeforeDeadline` and
`TestFailoverWaitsForHolderThatReturnsDuringCommitBeforePromotion` failed without the fix. `TestHolderThatNeverBecomesActiveDelaysPromotionByOneTimeout` checks the bound.
