# A failed request created a resident workflow

An independent test of requests asked a resident type for a mistyped ID. The handler failed and the requester was told that nothing had changed, but the receiver now existed, and its `Run` function ran for good.

**Cause.** Every step that consumed a message made its workflow resident, also the empty one that answers a failed request or a query.

**Fix.** As for a call, the step of a request does so only if it changes something.

**Test.** `TestRequestWithoutChangeCreatesNoResident` fails without the fix.
