# Manager members on etcd's Raft

## Problem

The manager needs Raft that a seeded simulator can replay, that replaces a lost leader in well under a second, and that
never lets a member vote with less than it has acknowledged. etcd's library gives none of the three by itself: it draws
election timeouts from a global source, counts time in ticks, and panics when a member has lost its log.

## Elections

| Option | Verdict |
|---|---|
| Tick all members, as etcd does | Not replayable. A reset connection cannot shorten the timeout. |
| Tick only the leader; followers call `ForgetLeader` and `Campaign` from their own timer | Chosen. |

A follower that is never ticked refuses votes for as long as it has a leader, which is the lease that pre-vote needs.
Campaigns are staggered by 20 ms in slot order instead of randomized, so the first one usually wins. In the package's
simulation with 1 ms links, a new leader is in place within 30 ms of a reset and 300 ms of silence.

Mistakes:

- The timer ran before the role change of a just-handled message was processed. After a leadership transfer, both the
  successor and a voter campaigned again at once. Role changes are now handled right after each step.
- A disk counted as stalled 500 ms after the time passed into the step that wrote. With 600 node processes, steps of
  hundreds of milliseconds and a shared disk made the leadership move six times in 23 s, and each new leader restarted
  30,000 reconfigurations. The stall is now counted in ticks, and a successor allows 5 s.
- A starved leader was replaced twice during the creation of 40,000 partitions, which cures nothing. Followers now add three
  times the recent lateness of heartbeats. A timer outside the event loop sends keepalives during a long step.

## Log

Snapshots are records of the same WAL as the entries, split into 1 MiB fragments, instead of separate files. One checksum
scheme, one corruption rule and one position then cover everything, and the position is the mark that witnesses compare.
A snapshot for a follower is made on demand, because Raft refuses one that does not list the receiver.

A change of the commit index alone is not written. The simulator found the exception: after a power loss, members forgot
that a promotion had committed and went back to a quorum that included a lost disk. Membership changes now sync it.

## Old and empty disks

The member ID is random and is written in the first record, so an empty disk cannot have the old ID. The address is the
stable identity. The leader removes the old ID, adds the new one as a learner, and promotes it.

Random faults (1,500 seeds, 5% loss, messages delayed by up to 1 s) found three holes in the first version:

1. A delayed message of an earlier empty disk evicted the healthy member at that address. A timeout that protected the
   incumbent was not enough. The leader now acts only on the answer to a request that it sent after the ID last changed.
2. A retired member took the leader's status requests for heartbeats, so it never asked for the membership and never
   learned of its retirement.
3. A member voted, was rolled back while the only witness was paused, and voted again in the same term. That is inside the
   documented limit, but two leaders of one term break log matching silently. A member that passes its check without
   hearing from all others now skips at least 65,536 terms, and one whose applied entries contradict the leader discards
   its log. The test now rolls back only while witnesses are reachable, as the guarantee says; 1,000 seeds pass.

"All other members agree" is not enough if all were restored from one backup. Without a leader, the check also waits 150 ms
for the nodes.

## Creating a cluster

| Option | Verdict |
|---|---|
| An `init` command or a `--bootstrap` flag | One more step, and a flag left in a unit file creates a second cluster after a loss. |
| Create when all members are empty | Creates a second cluster after a loss. |
| Also wait for one new node, and 300 ms for old ones | The simulator broke it in 4 of 500 seeds: one replaced node arrived while the old ones were cut off. |
| Wait for `--initial-nodes` new nodes, at most 16 | Chosen. It costs 300 ms at the first start. |

A rebuild is a sequence of idempotent steps that any repeated call continues, because the member that coordinates it may
have to discard its own log and restart on the way.

A fault test once saw `keelson manager rebuild` fail although the rebuild had succeeded. The refusal named a member that, by my reading, had heard from
the new leader and not yet received its snapshot, so it reported a leader without a membership. Such a member now means "in progress". The
unit test for that state gave the same message before the fix.
