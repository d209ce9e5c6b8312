# Go: a fenced Run function delays a later drain

**Found by** an independent test of the workers' drain. A Run function that ignored its context, and was fenced 12 s earlier, made the drain last its full 10 s.

**Cause.** A drain waits for all cancelled Run functions, so that they can clean up, and does not know when each was cancelled.

**Fix.** A drain waits for each task until `DrainTimeout` after its cancellation (`TestRunFunctionThatWasFencedEarlierDelaysNoDrain`).
