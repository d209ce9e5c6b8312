# TypeScript: a committed call looked as if it was not applied

**Found by** two independent tests of the clients.

| Trigger | What the caller got | Cause |
|---|---|---|
| The call's signal aborts with another call's `ConnectError` | That error, such as `failed_precondition` | Connect throws a signal's reason, and the client read its `keelson-outcome` as this call's |
| The output has an integer that JavaScript rounds | `RangeError`, which means an invalid argument | The decoder's error escaped after the commit |
| A purge has erased the reply to a repeated request ID | A plain `ConnectError` | `already_exists` counted as a logged refusal |

**Fix.** Attempts get a signal of the client's own. The other two cases throw `OutcomeUnknownError` with
`Code.AlreadyExists`, as Go does after a purge: applied, and the reply is unavailable. A new error class was rejected,
because existing callers take every other class for "not applied".

**Cost.** One `AbortController` for each call; not measured.

**Tests.** `retry.test.ts`: "the reason of an abort is not the result of the call", "an applied request without a usable
reply is never reported as not applied".
