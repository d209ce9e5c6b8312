# A recovery from quarantine dropped pending messages, and a rollback repeated others

The promise check found the loss, and was relaxed for it in `508060b`. An independent test then showed it on its own: a sender committed
5 messages, was recovered from a lagging survivor, sent one more, and was recovered from its quarantined replica. Its outbox drained, and
none of the 5 ran. The simulator found the repetition, in 6 of 100,800 seeds, and exempted it (oracle-exemptions.md).

**Cause.** A receiver kept one sequence number for each sender, which presumes a single history. The abandoned history's number covered
the recovered messages. And a step that ran again after a rollback sent its message under a new number.

**Fix.** A receiver keeps a high-water mark for each configuration number, because one number has one primary and one log. There are at most 16
marks. A recovered message below them may or may not have run, so it becomes a dead letter. The record begins as before, and 0.3.0 ignores
the rest, so it needs no cluster version. A record of 0.3.0 counts as one that has dropped marks.

The receiver also stores a receipt for each message that can be sent again: a row whose key is a digest of the sender, the cause and the payload. It
discards an equal message of another number. A call and a resident step draw their cause in the entry that stores their messages, so those need no receipt.

| Rejected | Why |
|---|---|
| Renumber the outbox at the recovery | Its first messages may have arrived before the fork, and would run twice. |
| Only dead letters | The receiver can know that they have not run. |
| A digest of the cause alone | A step that runs again with another payload has sent another message. |
| The digests of the last 64 messages in the sender's record | This was the first fix. A deeper rollback repeated the older messages. |
| A retention for receipts | A snapshot or a quarantined copy can be older than any retention. |
| A dead letter for each message that may be older than the retention | The receiver cannot tell a fork from a failover, so messages of a long-parked sender would not run. |

**Cost.** A receipt is never deleted, and takes about 25 bytes in a run (computed from the row format): 25 GB a replica for 10^9 such messages. Each costs one
SHA-256, and a point read once its sender has used two configuration numbers.

An independent test measured 19 bytes a message in the run files of a table whose keys had all been purged. The receipts stay: without them a recovery of the
sender delivers a message twice, or brings a purged workflow's data back, which is worse than the space. `TestPurgeFreesReceipts` is expected to fail. A bound would need an age
beyond which no disk or quarantined copy may return.

**What remains.** A `Send` that was itself undone and repeated, or a timer that is set again for another time, has a new cause; the simulator exempts
only those. A primary of 0.3.0 stores no receipts.

**Tests.** `TestPendingMessagesOfRecoveredLogArriveOnce`, `TestFirstMessageOfRecoveredLogArrives`,
`TestRecoveredMessageBelowAllMarksBecomesDeadLetter`, `TestMessageOfRepeatedStepArrivesOnce` and
`TestMessageOfRepeatedStepArrivesOnceAfterDeepRollback` fail without the fix. The promise check is as strict as before `508060b`.
