# Leader changes postponed the time without end

**Found by** an independent test of clocks. After an outage of two days, with a step delay of 12 s and a leader change every 7 s, no workflow ran for a minute.
A pending step, and so the correction of a wrong one, waited in the same way.

**Cause.** The time for which a median had persisted was only in the leader's memory.

**Fix.** From cluster version 6 on, the leader commits the median's date and that duration each second. Its successor continues if its own median is up to a minute later.
`TestLeaderChangesPostponeNoStepOrOutage` fails without that, and `TestOtherStepAfterLeaderChangeWaitsForWholeDelay` without the comparison.
`TestBriefStepOfAllClocksMovesNoTime` had kept its clocks wrong for 11 minutes, and relied on the new start. They are now wrong for the step delay minus 1 s in all.

**Cost.** One small manager entry a second while a median waits. A leader change repeats about 2 s. A rebuilt manager that has never had the time commits nothing, and still starts over.
