# Keeping the losing history

## Problem

After an undetected rollback or a forced recovery, a replica can hold acknowledged writes that its partition has lost. Release
0.1.0 panicked if the replica knew that they were committed, and otherwise truncated them, replaced them with a copy, or deleted
the replica as obsolete. `force-recover` deleted every abandoned replica, so a recovery that came too early destroyed the data.

## Detecting the conflict

Comparing with the replica's commit index is not enough. A primary records a commit only with its next record, so the last
acknowledged write always looks uncommitted. And if the winner has truncated its log, there is nothing to compare.

Keeping every truncated suffix would quarantine a replica in most failovers under load. But a suffix can have been committed only
if some promotion was not provably complete, and the manager knows which those are. Such a promotion records a fork, which every
later configuration inherits. Above 8 forks the two oldest merge into one that covers both. A replica checks the forks before each
way in which it can lose entries: an append, a reset, its own promotion, a deletion, and the creation of a learner over it. Four of the
five have a script and a mutant. The comparison with the commit index remains, for primaries of release 0.1.0.

Reading the copy code showed a sixth way for the histories to mix: a chunk request has no number, so a conflicting voter served chunks to a
learner until its primary reached it. A script showed diverged replicas. A chunk now names its source's applied entry.

## False positives

Nothing on the holder tells an acknowledged entry from one that was only in flight. After a power loss of all machines, a node that
stays down for over 20 s returns with such entries, and those replicas are quarantined although no disk was rolled back.
`test/promises` meets that in its power-loss scenario. Only a second sync before each reply could tell them apart. Keeping just the
suffix would let the replica vote, but a suffix is useless without the data at the fork. We keep the replica.

That test then failed: the status counted the quarantined voter as healthy for 750 ms, until the primary reported it, and the next
fault took a second voter. The manager now counts it as missing from its first response. The simulator found the converse, a
partition without a quorum that was shown as under-replicated, so that the operator was advised to delete its last other copy.

## Where the data stays

| Option | Verdict |
|---|---|
| Export the replica to a file | Needs as much free space as the replica, a new format, and minutes in which a crash must be handled |
| Move it to another key prefix | Rewrites every byte too |
| **Freeze it in place** | Chosen: one state record. The node cannot take another replica of the partition, which the status reports |

The record's new field is also written at cluster version 1. Release 0.1.0 ignores it and sees the replica as it was.

A quarantined voter is removed from the configuration first, and the repair then adds a replica. Replacing it in one step does not
work on three nodes, because a learner never takes the place of a listed member on the same store. Going from three voters with one
unusable to two changes no quorum.

The manager stores no list. Each inventory replaces its list for that node, and the admin calls request a new one, so a list never
names data on a disk that has been wiped.

## Abandoned quorums

An abandoned quorum used to serve until the recovered partition had a finalized primary and sent a deletion. The manager now seals
and quarantines it as soon as an inventory shows another recovery count, before the promotion if it is reachable. A seed showed it
still serving while a manager rebuild waited for the operator, so the rebuild deposes it too. A quorum that stays cut off from the
manager cannot be stopped without leases.

## The simulator's oracle

The oracle starts a new true history only where the world justifies a loss: the operator asked for a recovery, or a voter was
rolled back and no holder could answer the manager for 15 s. It then protects the copies of the old history until the operator
deletes or uses them. A loss exempts a part of the client histories ([oracle-exemptions.md](oracle-exemptions.md)), so forced
recoveries are drawn in under a third of the seeds.
