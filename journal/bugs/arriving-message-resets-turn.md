# Each arriving message moved its workflow to the end of the budget's queue

**Found by** an independent test of requests and replies. While 200 workflows kept a type at its budget, one that received 9 messages a second
ran none of them in 40 s.

**Cause.** `Instance.Advance` left whatever queue the instance was in, and joined it again at the end. Only calls checked for that first.
Messages, replies, due timers and an operator's commands did not.

**Fix.** `Advance` returns if the instance waits for the budget that its next task needs. Two other paths lost a turn: work whose
reservation was too small now waits before all others, and a delivery of changes keeps a reservation for up to 500 ms while a quorum
confirms its primary again.

**Test.** `TestArrivingMessagesKeepTheirWorkflowAtItsIndexInTheQueue`.
