# A refused Cancel, Retry, DeleteDeadLetters or Purge had an unknown outcome for good

**Found by** an independent test of the SDKs. `cancel_workflow` with a mistyped ID raised `OutcomeUnknownError` in 20 of 20 repetitions with one request ID.

**Cause.** The HTTP port said `not-applied` only for requests with a routing key. The operator's `not_found` also lacked the reason that marks it as logged.

**Fix.** The rule applies to every request with an ID. TypeScript also takes `not_found` with `not-applied` for a logged result, as Python and Java do.
Both SDKs refuse a write with over 1,000 mutations or conditions themselves, because a node refuses a far larger one before it knows the request.

**Tests.** `test_refused_change_of_a_workflow_is_not_applied`, and "a missing workflow is the logged result also after an unknown outcome".
TypeScript's test of a refusal after an unknown outcome used `not_found`, and now uses `invalid_argument`.
