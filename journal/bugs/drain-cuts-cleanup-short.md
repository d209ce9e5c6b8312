# A drain returned before its Run functions had cleaned up

An independent test suggested it for TypeScript beside a paused node. Tests against a mock node reproduced it in both SDKs.

**Cause.** TypeScript never waited for a cancelled Run function. Go waited only if the node had confirmed the drain, and not if the stream broke.

**Fix.** Both workers wait for all their Run functions, until the drain's timeout. They do not wait for the handlers of a broken stream, which are fenced.

**Cost.** A Run function that ignores its cancellation delays the exit by that timeout.

**Tests.** `TestDrainWaitsForRunFunctionOfLostStream` and "a drain waits for the cleanup of a run function" fail without the fix.
