# Go: a fenced Run function delays a later drain (open)

**Found by** an independent test of the workers' drain. A Run function that ignored its context, and was fenced 12 s earlier, made the drain last its full 10 s.

**Cause.** A drain waits for all cancelled Run functions, so that they can clean up, and does not know when each was cancelled.

**Not tried.** A limit of `DrainTimeout` from each cancellation would fix it.

`TestRunFunctionThatWasFencedEarlierDelaysNoDrain` is expected to fail.
