# A restore dropped messages that were pending after a recovery

**Found by** an independent test of the operator's tools. A sender had 5 messages in its outbox after a recovery from quarantine. The original table ran all 5. A
table that was restored from its backup drained the outbox, ran none, and had no dead letter.

**Cause.** The configuration numbers of two tables have no order, so a restore cleared them in outboxes and in the receivers' marks, and let versions decide.
After a fork, versions do not order the messages: the abandoned branch's mark covered the pending ones.

**Fix.** A restore keeps the numbers and marks them as restored. They are ordered by version epoch and number, below all numbers of the new table. Release 0.3.0
still reads 0 in both records, so this needs no cluster version.

| Rejected | Why |
|---|---|
| Leave the numbers, and order all marks by epoch first | A receiver of 0.3.0 would discard the new table's messages. A rebuild that revives an abandoned quorum lowers the epoch |
| Renumber them below the new table's | Its numbers start at 1 |

**Cost.** A receiver's record of a sender has 21 bytes more.

A record that 0.3.0 wrote has no room for a second number, so the restore lengthens it; the first fix rewrote it in place and lost that number. It has only one mark. A message below that is a
repetition if the mark's message follows it in the transfer, and otherwise becomes a dead letter. A restore that 0.3.0 runs still clears the numbers.

An independent test of this fix restored during a rolling upgrade, and 45 messages ran twice in 8 of 10 restores. A 0.3.0 primary had cleared the numbers in a sender's outbox, while a
new one kept the receiver's marks. A message without a number was compared with no mark, and counted as new. Its version now decides against the highest mark, as in 0.3.0
(`TestUnnumberedMessageBelowRestoredMarksIsRepetition`).

**Tests.** `TestPendingMessagesOfForkedLogArriveOnceAfterRestores`, `TestRecoveredMessageBelowRestoredRecordOfEarlierReleaseBecomesDeadLetter` and
`TestReusedVersionArrivesBelowRestoredRecordOfEarlierRelease` fail without the fix.
