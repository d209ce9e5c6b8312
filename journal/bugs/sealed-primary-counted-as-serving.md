# The status counted a sealed primary as serving

**Found by** a test in which a quorum's file systems had no free inode. Gets failed for 40 s, and `partitions_without_primary` stayed 0.

**Cause.** A planned reconfiguration counted as serving until it failed, because it normally takes milliseconds. Its seal ends the primary's term
at once, and an attempt without a sealed quorum waits and never fails. The metric, the alert, the dashboard and `status --wait` all use that count, and
`partition describe` named the sealed replica as the primary.

**Fix.** A planned attempt counts as serving for 1 s after its first SEAL. Counting it at once would make every balancing pass look like an outage.

**Also.** `status --wait` required a partition, to tell a healthy cluster from a manager without state. It now uses the kinds of the status's problems.

**Tests.** `TestSealedPrimaryDoesNotCountAsServing` and `TestStatusWaitEndsWithoutTablesOnlyIfNoneIsExpected`.
