# Blocked message handlers made a method's calls fail for idle workflows

An independent test of the workflow fixes blocked the handlers of 120 large messages, and called each workflow once. Calls of that method on other
workflows then got `resource_exhausted`. No release has this bug: the fix of message-budget-deadlock.md introduced it.

**Cause.** A message that preceded a call was charged to the budget of the call's method.

**Fix.** Such messages have a budget of their own. At its limit only calls behind messages are refused, with an error that names the messages.
A worker can therefore hold 64 MiB more for each shard and type.

**Test.** `TestMessagesBeforeCallsRefuseNoCallOfIdleWorkflow` fails without the fix.
