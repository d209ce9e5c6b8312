# Python reported an applied request as not applied

**Found by** an independent test of the clients. A new client repeated a call with its request ID and `require_existing` during an outage. It raised a plain `KeelsonError`, which means "not applied", although that ID had billed 500 cents. The SDK of 0.5.0 did not.

**Cause.** [Before its first such call](old-node-ignores-require-existing.md), a client sends a read-only probe. The probe has no request ID, so its error was classified as a read's, and escaped.

**Fix.** If the caller has passed a request ID, a failed probe raises `OutcomeUnknownError` with it, unless the table, the argument or the credential is refused. Go and TypeScript send no separate probe.

**Test.** `test_failed_check_of_require_existing_leaves_outcome_of_request_id_unknown`.
