# Reused keys, discarded messages and no dead letters until an upgrade from 0.1.0 is finalized

These are the defects of 0.1.0 (effect-keys.md, restored-disks.md), which the manual lists as a gap. Until the finalization any node may run 0.1.0,
or return to it, and become a primary. No later release can change what that primary does, and its own primaries must leave records that
0.1.0 handles correctly:

| Change at cluster version 1 | After a failover to 0.1.0 |
|---|---|
| Deliver an effect under a key from its cause | 0.1.0 derives the key from the log position, so a repeated delivery bills twice. That takes only a crash, whereas the reuse takes a restore. |
| Order a sender's messages by configuration number | 0.1.0 stores and sends messages without one, and compares versions alone. |
| Keep an inbox as dead letters, in place | 0.1.0 does not know the moved start of the live keys, so it runs them or overwrites them. |

**Dead letters are fixed.** Release 0.1.0 ignores the kind of record to which a single dead letter is copied. At cluster version 1, a workflow that ends now copies its pending
messages there. One log entry cannot copy 10 GB, so from 2 MiB on the `Cancel` is refused, or the completing step fails, with an error that names `finalize-upgrade`. A primary of 0.1.0
that rewrites the control record drops the count, which hides those letters; it would have discarded them. `TestCancelKeepsDeadLettersAtVersion1`,
`TestCompletionKeepsDeadLettersAtVersion1` and `TestWorkflowWithLargeInboxDoesNotEndAtVersion1` fail without the fix.

**Keys are fixed on new primaries, up to a chance of 2^-24 for each reused log position.** Release 0.1.0 takes a key from the version and the index in the effect's record, and a sink's effects
need the index for nothing else. The step therefore stores it with an offset, which is random for a call, and a digest of the effects for a message or a timer. Both releases deliver
the same key. More bits would exceed a key's 40 characters. `TestRollbackReusesNoIdempotencyKeyAtVersion1` fails without the fix.

**Messages have no fix.** A sender of 0.1.0 gives a message only its version, so no receiver can tell a reused version from a delayed repetition by order, and an equal payload may be
a second message. A receiver of 0.1.0 discards every lower version, whatever the sender adds. Refusing transfers until the finalization would make a rolling upgrade an outage.
`cluster finalize-upgrade` ends the gap. `TestMessageOfRolledBackSenderArrivesAtVersion1` is expected to fail.
