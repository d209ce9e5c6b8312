# A lag that fitted cost a full voter its data and its promotion

An independent test of [the failover with a full voter](full-voter-blocks-failover.md) found this regression. Three disks had 24 MiB left, and one voter was down at a time
while items were deleted. The first failover reset a voter that lacked 400 KB. In the second, the only complete voter refused to fetch 400 KB, so there was no primary.

**Cause.** Below half of the reserve, both limits were 64 KiB, whatever space was left: up to 4 GiB.

**Fix.** An acknowledgement names the size of the entries that the full disk can still store. The primary compares it with a lower bound of the lag (`size_index.go`) before it sends
the first missed entry, so a voter whose lag does not fit keeps its space. A promoted voter fetches while each message fits. Partitions share the space, so a voter rejects
entries that fit only by an outdated report.

**The same mistake.** When a second voter became full, the primary sent the first one its whole lag, as 0.3.0 did. It now sends no lag that does not fit while a quorum commits without that voter.

**Cost.** 16 bytes of memory for each 64 KiB of retained log. Several partitions whose lags fit singly but not together can use the space up and still be reset.

**Tests.** `TestFullVoterFetchesEntriesThatFit`, `TestFullLaggingVoterKeepsItsData` and `TestSecondFullVoterDoesNotExhaustDiskOfFirst` fail without the fix.
`TestResetOfFullVoterPrecedesMissedEntries` and `TestFullVoterRejectsEntriesBeyondReportedSpace` cover the two guards.

**Left in 0.4.0.** If the lag of the only complete voter does not fit, and the other running voter is copying, neither can hold the committed data. Fetching anyway blocks
every partition of that node and still gives no primary. That was wrong: the copying voter can [take the older rows](../vote-before-catch-up.md#a-copying-and-a-full-voter).
