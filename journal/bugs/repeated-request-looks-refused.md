# The repetition of an applied request ID was reported as not applied

**Found by** an independent test of the CLI. An increment exited with 6 and was applied. Its documented repetition met a
partition without a quorum and exited with 5, "nothing was applied".

**Cause.** The Go client judged only its own attempts. That is true of the operation, but the caller asks about the
request ID, and a loop that repeats while the outcome is unknown ends with the wrong answer.

**Fix.** With a request ID, an operation that an outage, an overload, its deadline or a cancellation ends without the
primary's result has an unknown outcome. The HTTP port's `attempt-not-applied` already said so.

The first version exempted `Client.Do` as the gateway's method. The original script still failed, because the CLI uses it too.

Marking every refusal would be stricter, but such a loop would then never end for a missing table or a missing grant.

The promise check then rejected `resource_exhausted` with an unknown outcome. It records each attempt by itself, so it
now records a shed attempt with a request ID as not applied, as it did before. An independent test of the fix found the
same false alarm in `keelson verify`, and that the refusal for a backlog of audit records also precedes the lookup.

**Cost.** The first use of an ID also gets exit code 6 instead of 5 in an outage.

**Test.** `TestRequestIDThatWasNotLookedUpHasUnknownOutcome`.
