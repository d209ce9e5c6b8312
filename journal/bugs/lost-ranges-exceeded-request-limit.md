# `partition discard-lost` always failed beyond about 500 lost ranges

**Found by** an independent test of the operator's tools, with 800 flipped bits on the only survivor. The partition kept one voter, and could not be exported.

**Cause.** The command sent the dry run back as `expected_plan`, and an admin request has at most 256 KiB. `force-recover` and `cluster recover` did the same.

**Fix.** Each plan has a digest of its ranges, which the commands send instead. A plan with the ranges is still compared by them. A higher limit would only move the failure.

**Tests.** `TestDigestReplacesRangesOfPlan`, `TestConfirmationOmitsLostRanges`.
