# The manager is the commit point of every reconfiguration

## Problem

A rack of 40 machines takes a replica from 8,000 to 20,000 partitions and the primary from up to 4,000. Each needs a new
primary in under a second, with no clock in the safety argument. An idle replica must cost nothing, because a node has
hundreds and the average partition takes 4.5 writes/s. And a partition must recover whenever a quorum of its *current*
configuration is alive, even if a membership change was interrupted.

## Options

| Option | For | Against |
|---|---|---|
| One Raft group per partition | Well known; libraries exist | Heartbeats and election timers per group: dragonboat idles at 0.36 cores and 1.1 GiB for 2,000 groups (figure from the project's requirements; measured again in figures-on-pebble.md). Failover waits for a randomized timeout. Joint consensus is stuck if New loses its majority. |
| Primary-backup with leases | Local reads | Safety depends on clocks, and failover waits out the lease. |
| Manager-driven, as in Vertical Paxos (chosen) | Liveness per node; failover batched per node; one procedure for everything | No failover while the manager has no quorum. |

Only the third was built. The others were rejected on the requirements, not on a measurement of our own code.

## Decisions made while building it

**Creation is a failover.** The first entry of every log is implicit (index 1, number 1), and a Seal that carries the
configuration creates an initial member. There is no separate creation path to get wrong. A member that missed every
Seal is created by its primary. A voter that joined as a learner is never created again, because it would have
forgotten its promise.

**A rejected primary does not adopt the higher number.** The first draft adopted it, as Raft does. Reading the race
showed the cost: in a planned change the secondaries are often sealed first, the primary learns the new number from a
rejection, its own Seal then finds the number already promised, and it is no longer promotable. Now a primary only stops.
It also keeps serving while the members that have not rejected it form a quorum, so a manager that dies after sealing one
secondary does not take a healthy partition down.

**Apply waits for the local sync.** Applying committed entries before they are in the local WAL would let the store run
ahead of the log after a crash, which needs a second recovery path (a log base taken from the store). Waiting costs the
primary nothing when disks are equal, and a primary with a stalled disk is replaced anyway.

**The stable index.** A voter that is being rebuilt in place has a log but no data. If the others truncated freely, a
quorum could be left in which the only consistent replica is behind the only available log. The primary therefore
computes the index that a quorum of *consistent* voters holds, and nobody truncates or starts a copy beyond it. A change
of voters reports ready only when a consistent quorum of New holds its ConfigChange entry.

**The manager witnesses seals.** With marks only in heartbeats and acknowledgements, this history loses a write: B
seals n and reports; B's disk is rolled back to before the seal within the same second; the old primary and B commit x;
the primary of n, chosen from B's report, overwrites x. Reports now carry the durable WAL position as well.

**Probes follow entries on their lane.** Large entries use a second connection. A probe on the first would overtake
them, be rejected, and cause a resend of everything in flight, which feeds the congestion that caused the probe.

**Rewriting an idle replica's tail.** A checkpoint rewrites the few entries that pin an old WAL segment. On replay an
entry normally truncates its successors, so a crash in the middle of a rewrite would have dropped acknowledged entries.
Replay ignores an entry whose (number, index) it already has. `TestCrashDuringTailRewriteLosesNoEntry` crashes at each
record.
