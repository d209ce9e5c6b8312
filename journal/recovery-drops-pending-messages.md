# A recovery from quarantine dropped pending messages, and a rollback repeated others

The promise check found the loss, and was relaxed for it in `508060b`. An independent test then showed it on its own: a sender committed
5 messages, was recovered from a lagging survivor, sent one more, and was recovered from its quarantined replica. Its outbox drained, and
none of the 5 ran. The simulator found the repetition, in 6 of 100,800 seeds, and exempted it (oracle-exemptions.md).

**Cause.** A receiver kept one sequence number for each sender, which presumes a single history. The abandoned history's number covered
the recovered messages. And a step that ran again after a rollback sent its message under a new number.

**Fix.** A receiver keeps a high-water mark for each configuration number, because one number has one primary and one log. It also keeps
a digest of the cause and payload of the sender's last 64 messages, and discards an equal one of another number. There are at most 16
marks. A recovered message below them may or may not have run, so it becomes a dead letter. The record begins as before, and 0.3.0 ignores
the rest, so it needs no cluster version. A record of 0.3.0 counts as one that has dropped marks.

| Rejected | Why |
|---|---|
| Renumber the outbox at the recovery | Its first messages may have arrived before the fork, and would run twice. |
| Only dead letters | The receiver can know that they have not run. |
| A digest of the cause alone | A step that runs again with another payload has sent another message. |
| A request record for each message | A read and a row for each message, kept for 24 hours, and a rollback can still be older. |

**Cost.** One SHA-256 for each received message. The record grows from 20 bytes to 30 after one message, 534 after 64, and 849 at most.

**What remains.** A rollback that undoes more than 64 messages of one sender to one receiver repeats the older ones. No bounded record can
prevent that, because a rollback has no bounded depth. `TestMessageOfRepeatedStepArrivesOnceAfterDeepRollback` is expected to fail. A `Send`
that was itself undone and repeated, or a timer that is set again for another time, has a new cause; the simulator exempts only those now.

**Tests.** `TestPendingMessagesOfRecoveredLogArriveOnce`, `TestFirstMessageOfRecoveredLogArrives`,
`TestRecoveredMessageBelowAllMarksBecomesDeadLetter` and `TestMessageOfRepeatedStepArrivesOnce` fail without the fix. The promise check is
as strict as before `508060b`.

A later review considered two more designs for the remainder, and built neither. Digests that leave the record could move to rows of their own, but
every failover raises the configuration number, so each later message would need a read, and the rows a retention. A message that matches no
kept digest could become a dead letter, but so would every new message after an ordinary failover.
