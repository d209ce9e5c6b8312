# A resident whose Run function and message both failed was never parked

An independent test of the clients let both fail, as an outage of a shared dependency does. With `MaxAttempts` 4 there were about 150 failures in
20 s, without a longer backoff or a report.

**Cause.** Both had one count, which restarted whenever the other one failed.

**Fix.** The control record saves the count of the kind that did not fail last. A sum would have parked a workflow before either had
`MaxAttempts` failures, and `GetFailureCount` would be wrong. Release 0.3.0 ignores the two new fields, which only a failing resident has.

**Test.** `TestAlternatingFailuresOfRunAndMessageParkWorkflow` fails without the fix.
