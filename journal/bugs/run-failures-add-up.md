# One start-up error in each deployment parked a healthy resident

An independent test of the clients found it with a Run function that commits no change.

**Cause.** A minute of running reset the count only if that same task then failed. A drain, a move or a failover reset nothing.

**Fix.** The primary clears the stored failures when the task has run for a minute. A reset at the task's end would miss a failover.

**Test.** `TestStableRunFunctionLosesItsFailures` fails without the fix.
