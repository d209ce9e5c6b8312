# Four small wrong answers to callers

**Found by** an independent test of the SDKs. None of the fixes has a cost. Each test fails without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Go reported a read-only call with an undecodable output as committed, with an unknown outcome | `Method.Call` ignored `ReadOnly` | It is `invalid_argument` | `TestUndecodableOutputOfReadOnlyCallIsDefiniteError` |
| TypeScript lost the whole message of an error that began or ended with a space | HTTP/2 forbids such a `grpc-message`, and Node.js drops it | The gateway trims it | `TestErrorMessageIsValidHeaderValue` |
| A call in a batch lost the header `traceparent` | Its state had no headers | It has those of the batch | `TestBatchedCallGetsTheTraceHeader` |
| `require_existing` ran a handler on the initial state of a deleted workflow with a delayed message or an open request | Any control record counted as a workflow | A workflow needs a state, a `Run` function, another status than running, or a message that is due | `TestDelayedMessageKeepsNoDeletedWorkflowInExistence` |

The control record does not tell a deleted workflow from one that has only ever been sent a delayed message, so `require_existing` now fails for both.
