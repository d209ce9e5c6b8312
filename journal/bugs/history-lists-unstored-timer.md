# The history listed a timer that its step had not stored

An independent test of the fixes set a timer, and cancelled it, completed the workflow or deleted it in the same step. The history named the timer each time.

**Cause.** The record listed every change that was no cancellation.

**Fix.** It lists the last change of each name, by the function that selects the stored timers, and none if the workflow ends.

**Test.** `TestHistoryListsOnlyStoredTimers` fails without the fix.
