# A call that read a lost item timed out, and restarted its workflow's Run function

An independent test suggested it, and unit tests reproduced it. The manual promises `data_loss` for such a call.

**Cause.** A failed load for a handler's read was retried until the handler's timeout, which fences the whole activation. The caller got `aborted`. A small result with a
condition on such an item was retried without a timeout, and blocked the workflow.

**Fix.** A client's call gets the load's error at once, and its result is discarded. Messages, timers and resident steps still wait for the repair or their timeout.

**Tests.** `TestCallThatReadsDamagedItemFailsWithoutFence` and `TestCallWithConditionOnDamagedItemFailsWithoutFence` fail without the fix.
