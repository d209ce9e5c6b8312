# Reused keys, discarded messages and no dead letters until an upgrade from 0.1.0 is finalized

These are the defects of 0.1.0 (effect-keys.md, restored-disks.md), which the manual lists as a gap. Until the finalization any node may run 0.1.0,
or return to it, and become a primary. No later release can change what that primary does, and its own primaries must leave records that
0.1.0 handles correctly:

| Change at cluster version 1 | After a failover to 0.1.0 |
|---|---|
| Deliver an effect under a key from its cause | 0.1.0 derives the key from the log position, so a repeated delivery bills twice. That takes only a crash, whereas the reuse takes a restore. |
| Order a sender's messages by configuration number | 0.1.0 stores and sends messages without one, and compares versions alone. |
| Keep an inbox as dead letters | 0.1.0 does not know the moved start of the live keys, so it runs them or overwrites them. |

Refusing steps until the finalization would close the gaps of new primaries only, and would make a rolling upgrade an outage. So no fix is possible;
`cluster finalize-upgrade` ends the gaps. `TestCancelKeepsDeadLettersAtVersion1` is expected to fail.
