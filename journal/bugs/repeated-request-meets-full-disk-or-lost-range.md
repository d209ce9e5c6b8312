# A repeated request ID that met a full disk or a lost range was reported as not applied

**Found by** an independent test of [the earlier fix](repeated-request-looks-refused.md), and reproduced against a scripted node.

**Cause.** That fix covered the failures that the client produces itself. A node's own `resource_exhausted` and `data_loss` still
counted as final, although neither proves that the ID is unused. `data_loss` precedes the lookup. A primary reports a full disk
without a confirmation round, so it can be a deposed one. A call can be refused for its method's memory while its first attempt still runs.

**Fix.** With a request ID, the Go client marks both codes as an unknown outcome, and the CLI exits with 6. The HTTP port already said
`attempt-not-applied`, which TypeScript throws as an `OutcomeUnknownError`. The API page had limited that header's doubt to proxies.

**Cost.** The first use of an ID is also an unknown outcome on a full disk, a full inbox or a lost range. A loop that repeats
while the outcome is unknown needs a backoff, because these refusals are immediate.

**Test.** `TestRequestIDThatWasNotLookedUpHasUnknownOutcome`.
