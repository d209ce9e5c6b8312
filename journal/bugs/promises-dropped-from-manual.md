# The shorter manual dropped promises

**Found by** a review of the documents. Commits 0de2329, a84ec09, 60eaa8e and 0efd081 shortened six pages. Their earlier promises were compared with
today's manual, including the pages of internals. These were missing, or stated only in part. The system keeps each, and the manual states it again.

| Promise | Test |
|---|---|
| `GetContext` is cancelled by any fence, not only by a timeout | New: `TestFenceAndLossOfNodeCancelContextOfStep`, and the conformance case `fence` for both SDKs |
| A cancellation fences the step, discards the timers and keeps the messages | New: `TestCancelFencesStepDiscardsTimersAndKeepsMessages` |
| A message between workflows is exactly-once with no time limit | New: `TestRepeatedTransferIsRecognizedWithoutTimeLimit` |
| Equal effects have different keys across a deletion | New: `TestEqualEffectsHaveDistinctKeysAcrossDeletion` |
| Organizational units that are no grants are ignored | New: `TestOrganizationalUnitThatIsNoGrantIsIgnored` |
| A full disk serves reads, and resumes by itself | `TestFullDisksRefuseWritesServeReadsAndRecover` |
| A call sees every message that was stored before it | `TestCallFollowsEarlierMessages` |
| A completed workflow answers calls that only read | The conformance case `lifecycle` |
| A configuration number has one primary and one member list | The check "one primary" of `keelson verify` |
| A blocked drain says why, and `undrain` ends it | `TestDrainWaitsAndSaysWhy` |

The promise that an admin call is audited before it runs had already returned with audit-records-dropped.md.
