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
later configuration inherits. A replica checks the forks before each
way in which it can lose entries: an append, a reset, its own promotion, a deletion, and the creation of a learner over it. Four of the
five have a script and a mutant. The comparison with the commit index remains, for primaries of release 0.1.0.

Reading the copy code showed a sixth way for the histories to mix: a chunk request has no number, so a conflicting voter served chunks to a
learner until its primary reached it. A script showed diverged replicas. A chunk now names its source's applied entry.

## False positives in 0.2.0

Nothing on the holder tells an acknowledged entry from one that was only in flight. After a power loss of all machines, a node that
stays down for over 20 s returns with such entries, and those replicas are quarantined although no disk was rolled back.
`test/promises` meets that in its power-loss scenario. Only a second sync before each reply could tell them apart. Keeping just the
suffix would let the replica vote, but a suffix is useless without the data at the fork. We kept the replica, which was wrong: see the next section.

That test then failed: the status counted the quarantined voter as healthy for 750 ms, until the primary reported it, and the next
fault took a second voter. The manager now counts it as missing from its first response. The simulator found the converse, a
partition without a quorum that was shown as under-replicated, so that the operator was advised to delete its last other copy.

## Only on evidence

Two outages with intact disks, each with one unacknowledged write on the primary, quarantined two of three voters. The partition then had
no primary with every process up, where 0.1.0 needed 0.2 s, and 4% of the simulator's seeds with intact disks ended with a quarantine. The
failing power-loss scenario had shown it, and we had given that test an operator instead. A guard against a rare fault had broken a daily one.

| Option | Verdict |
|---|---|
| Sync the commit index before each reply | Tells the two cases apart, for a second sync in every write |
| Quarantine on evidence, and otherwise truncate | A sketch of it destroyed the last copy of a write in 35 of 87 seeds with a lossy rollback |
| **Quarantine on evidence, and otherwise save the suffix and vote** | Chosen. Entries hold evaluated puts and deletes, so a suffix is readable without the data at the fork, which we had assumed it was not |

*Evidence* is an entry at or below the commit index that a fork excludes. The exception for a former primary that had not restarted became
needless, and with it the previous number in forks and promotions and the manager's tracking of it. The 0.2.0 forks do not say which of them
were forced recoveries, but no flag is needed: a replica has missed a forced recovery exactly if its recovery count is lower.

The suffix is always in memory, since the log caches every entry that is not applied. The file is written as a load, outside the shard.
The message or command that would destroy the entries is kept and handled again afterwards, so it needs no new state in the protocol: it
looks like a delayed message, and all checks run again. Dropping it would have been simpler, but costs a probe interval of up to 1 s.
The first version skipped entries that match the current primary's log. A paused secondary has matched the *losing* primary, and would have been
deleted with its suffix; the match now counts only at a promised number from the last fork on.

0.2.0 merged the two oldest forks above 8. A merged fork covers entries that were committed between the two, which is invented evidence, so the
oldest is now dropped. One dead voter and 8 restarts beside it drop exactly the fork that matters to that voter. A replica that is older than the
oldest fork of a full list therefore saves all its uncommitted writes. That fork itself is never used as evidence, because 0.2.0 may have merged it.

Eight power losses in a row under the promise check's load, each with a primary that returns after the wait, now end with nothing
quarantined and 32 suffixes of at most 17 KiB. In 8,000 seeds that focus on rollbacks and damage, 121 lost entries to a rollback, and in 32 of
them a lost write was kept in a suffix. The oracle lets a copy go only once every lost write that it holds is in a file, and found no violation.
Two mutants survived their first scripts, because the comparison of appended or fetched entries with the commit index also finds the
evidence. Only a reset, a deletion and a forced recovery need the forks for that.

## Replicas that 0.2.0 has quarantined

Their record does not say why, so new records have `has_evidence`. With two of three voters quarantined there is no primary to ask, so the node
suspends such a quarantine at its admission, and the replica is a voter in doubt that has been down. That is safe in Raft's terms: it has promised
and acknowledged nothing meanwhile. The forks then quarantine it again if there is evidence. A conflict that had no fork (a primary of 0.1.0, or a
rolled-back manager) would go unnoticed in a reset or a deletion, so those need a fork that explains the old quarantine. The old record stays
durable until the log continues, so a restart repeats the same checks.

## A rollback to 0.1.0

0.1.0 ignores the mark, and its manager deletes a quarantined replica as obsolete and a quarantined store unchecked. We read its code for a state
that it keeps.

| Option | Verdict |
|---|---|
| Store a huge promised number, so that it refuses the deletion | Its manager then reports a newer generation and advises a rebuild |
| Store replica ID 0 | It survives the deletion, but a learner overwrites it |
| Store `table_dropped` without a tombstone | Survives both, but tells a rebuilding manager that the whole table was dropped |
| Refuse `force-recover` until the finalization | Conflicts also quarantine, and a lost quorum can block the finalization |
| Export the replica to a file | The rollback would work, at the cost of the replica's size and a format. It needs the guard below anyway while the export runs |
| Raise the directory's version | Versions spread by gossip, so one node would finalize the cluster |
| **Make 0.1.0 refuse the directory while it holds such data** | Chosen. That node cannot be rolled back until the operator deletes the data, and the status says so |

0.1.0 reads the version in `identity.json` before the checksum, and 0.2.0 falls back to the copy of that file if the checksum is wrong. So the guard
writes version 2 with the checksum of version 1: 0.1.0 exits, and 0.2.0, which keeps quarantined data, continues at version 1. The guard is
written after the WAL sync of the quarantine and before the response that confirms it.

## Where the data stays

| Option | Verdict |
|---|---|
| Export the replica to a file | Needs as much free space as the replica, a new format, and minutes in which a crash must be handled |
| Move it to another key prefix | Rewrites every byte too |
| **Freeze it in place** | Chosen: one state record. The node cannot take another replica of the partition, which the status reports |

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
