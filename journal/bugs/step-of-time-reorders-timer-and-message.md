# After a step of the time, a timer overtook the message that cancels it

An independent test of the clocks let a message wait without a worker until a delay had ended, 10 s after the message's arrival. With a step of 60 s in either direction, the timer ran first.

**Cause.** The inbox compared the message's date with the timer's index, and those were from different sides of the step. So did calls.

**Fix.** A message and a call also keep their arrival in the steady time, and are compared with the end of a delay in that time. A timer at a date precedes only what arrived after that date by both readings.
A delay that a step forward has left too early in the index is moved even if it is due, so overdue timers keep their order too.

**Cost.** 10 bytes for each waiting message, in a field that earlier releases ignore. Their messages are compared by date.

**Tests.** `TestStepOfTimeKeepsOrderOfTimersAndMessages` and `TestStepForwardKeepsOrderOfOverdueTimers` fail without the fix.
