# The cluster version

## Problem

Release 0.1.0 had a format number in each directory and a wire version in each handshake, but nothing connected them.
It also guessed: an unknown entry kind was applied as nothing, and an unknown operation byte as a put. A new release could
therefore not write anything new while one old process, or one possible rollback, remained. A unit test shows both on
0.1.0: two secondaries acknowledge the entry, and the write succeeds.

## Options

| Option | Verdict |
|---|---|
| The manager commits the version, and nodes learn it from heartbeat responses | Not enough. A node that reaches its primary but not the manager would take new entries into a directory that still says 1, and 0.1.0 could then open and misread it |
| Two phases: every directory stores the version, then the manager commits it | Needs every node to be up. With 600 machines that is rare |
| The version is gossip that only rises; every message carries it | Chosen |

`finalize-upgrade` checks that each running server supports version 2, and stores it in the leader's own directory. From
there each control message and each Raft message spreads it. The receiver stores it before it acts. The data path cannot
wait for a file, so a replica drops a peer's message with a higher version, and the primary repeats it. The field costs
3 bytes in a message. The commit in the manager's log only tells the leader when its own records may use format 2.

The same rule gives a rebuilt manager the highest version without any code in the rebuild.

A new directory starts at 1, not 2: a disk that is replaced during an upgrade must still allow the rollback.

## What the handshake missed

Refusing old servers in the handshake is not enough. A node that was paused during the finalization counts as down, and
resumes on its old connections. A server now closes those when it stores the version. The upgrade test pauses an old
node for this.

## Testing effects across the upgrade

The dangerous effect is one that the sink has seen and Keelson has not recorded as delivered: a new key would bill it twice.
The test gives the example worker a named pipe as its ledger. Each write succeeds and each sync fails, so the test sees
the old release's keys while the effects stay in the outbox through the upgrade, the rollback and the finalization.

## Quorums at the finalization

"Every running server" was too weak: two old nodes that were paused for 3 s counted as down, the finalization succeeded, and their
partitions stayed down until both were upgraded. Requiring every node would let one dead machine of 600 block it. It is now refused if a
partition has no quorum among the running, upgraded nodes and has a voter that is not known to be upgraded. Counting a dead, upgraded voter
towards that quorum would be wrong, since the old voter may be the one that returns.
