# Repairing a damaged key range

## Problem

The store reports lost key ranges ([damaged tables](damaged-tables.md)). The replica must never use such a row, must get the range back
although every replica may have some damage, and must stay in the quorum.

## Decisions

**The ranges live in the progress record.** They then change atomically with the rows that repair them, and the simulator runs
the logic. The store keeps its own file only until a checkpoint has made the progress durable. While a replica is damaged, its
saved copy cursor points to the first damaged key, so 0.1.0 takes the record for an incomplete copy.

**A repair replays entries instead of holding them back.** A copier keeps its applied index at or below that of the chunk it has
asked for. On a primary that would stall all writes for a round trip, and for a timeout if the source is silent. The repairer
records the mutations of its range, and applies them to the chunk in memory; a chunk that is newer than the replica waits. It also
checks the number of the chunk's entry against its own log, since after a forced recovery an abandoned source has other
entries at the same index.

**A copy inherits damage.** A copier that insisted on every range would never finish in a partition with a lost one. It marks
the range as damaged, completes, and repairs it as any other replica does. A damaged learner is not caught up, so it replaces no voter.

**Giving a range up is a range deletion.** Any applied range deletion ends the damage under it, so no new entry kind is needed and
0.1.0 can apply it. Writes to a damaged key are refused, blind ones too, because the discard would delete them.

**A replica without its applied index is a copying voter,** not one whose whole range is damaged. The second form could become the
primary and reset a lagging voter, whose older data may be all that is left.

## Counterexamples

- The primary only ever raised a follower's `consistentMatch`. A voter that lost its tables while the partition was idle still
  counted as complete, and the manager deleted an obsolete replica. A copying acknowledgement now resets it.
- With all voters rebuilding, each waited for another to become a source. A copier that has heard "copying" from every other voter now
  inherits the rest as damage.
- Seed 3025 of `-focus damage`: one voter lost its tables, the second its disk, and the third was behind the first one's log. The
  partition had a quorum and no possible primary, and `force-recover` refused because of the quorum. It now accepts that case.
- An experiment that damaged the same random range on all replicas and discarded it panicked the primary in 12 of 1,500 seeds:
  a workflow's control record counted a message or an effect whose row was gone. Every later primary would have met the
  same record. Such rows are now skipped, and a test discards every contiguous range of a busy workflow's rows.
- At first a damaged primary kept its role. For a lost level 0 table that refuses most keys for the length of a whole copy, beside two
  intact replicas. The manager now moves it.

The older rows of a voter that is behind the retained log are the subject of [discard.md](discard.md).
