# Checking that no needed copy is deleted

## Problem

A wrong deletion is invisible to clients until the remaining copies fail too. The simulator destroyed a disk only while every
partition kept a quorum, so it could not see one at all.

## Options

1. **Require intact successors at the moment of the deletion.** No protocol can meet that: a disk can fail while the command is in
   flight, for up to 3 s in the simulator.
2. **Allow a grace period for recent faults.** It needs a bound on delayed messages, pauses and stale statuses together, about 10 s.
   That is as long as the whole phase of faults, so the check would never fail.
3. **Use causality.** Chosen. Successors acknowledge after the promotion that removed the replica from the voters, so a correct manager
   knows whatever their nodes knew then. A successor counts if it was complete and free of detected damage at some time since that
   promotion, and has written every entry that was committed before it.

An obsolete replica needs a majority of such successors in one later configuration. For a replica in a quarantined store the other
voters must be intact too. Requiring every entry of them as well failed 1 seed in 6,000: a new voter was three entries behind, as any voter may be.
The facts come from the WAL records and store writes that the simulated disks see, never from a report of the code under test. A learner
that overwrites an older replica in the same store is a deletion too.

Damage that no node has detected does not count against a successor. Only a scrub before each deletion could find it.

## Disks beyond the redundancy

The family `excess` erases and corrupts disks without the guards that kept a quorum. It includes the four combinations that the simulator
used to avoid. A partition that has lost a quorum is excused from liveness only; it is still read, and any answer is checked.

| Finding | Seeds with `-focus excess` | Cause |
|---|---|---|
| A second manager rebuild waited for 30 s | 5 in 4,000 | The window in which a repeated request is idempotent also applied after the rebuilt group had lost its quorum |
| The simulated operator created a second cluster | 1 in 3,000 | It had seen no status of the first one. The old nodes refused the new manager, as they should. The operator now remembers that a table has existed |
| The oracle protected a replica that did not exist | 1 in 4,000 | The store had been rolled back to before the replica's first record |
| A repair never started | 1 in 6,000, without a focus | The only free node held an obsolete replica. Its deletion waited for the repair of a damaged voter whose store was lost |
| A learner was never created | 1 in 3,000, without a focus | Its store held the tombstone of an imported replica, whose ID was that of a voter in another store |
| A copy waited for five minutes | 1 in 15,000, without a focus | The learner's disk was rolled back to before its creation. The primary creates no replica that has acknowledged, and the manager took the learner for silent |
| The history check timed out | 1 in 15,000, without a focus | Without a final scan, 11 writes with an unknown outcome stayed unresolved, and Porcupine tried their orders. The checker now tries to leave out all but a few first |
| A table's name was free after a rebuild | 1 in 8,000 with `-focus damage` | The manager and every store that had held the table were erased, and the operator had accepted a minority. The check now excuses exactly that |
| A failover lost committed entries after two rollbacks | 1 in 100,000, without a focus | A new manager leader counted its contact with a replica in doubt from the origin of its clock, so it did not wait for a holder whose node ran on another store |
| A quorum had no primary | 3 in 6,000 with a focus on clocks and manager disks | One voter had lost its applied data, and the other was behind that voter's retained log. The missing entries were only outside the majority, so the check now excuses it and the guarantees name it |
| A failover lost committed entries that a running voter held | 1 in 100,000, without a focus | That voter had failed as the primary, so another log was preferred as the source. After the wait for a silent voter, nothing checked that choice again, although a rolled-back replica was in its quorum |
| The status showed a clock step although every clock was right | 1 in 100,000, without a focus | A new cluster's time started from a heartbeat that was 1.4 s old. A later median that the first one allowed now corrects it at once |

## A rebuild in place overwrote the last intact copy

One seed in 100,000 lost a key range after a single damaged block. The primary was damaged. One voter was behind its log, was rebuilt
from it and inherited the damage. Those two formed a quorum of consistent voters, so the log was truncated past the third, intact voter,
which was then rebuilt from them as well. The deletion checks did not see it, because the replica ID stayed; the final liveness check did.

1. **Count damaged voters as behind when the stable index advances.** Built first, as a second index on the primary. The script still
   failed with 18 of 30 seeds: the index advances for some milliseconds before a replica learns of its damage, and it only rises.
2. **A damaged replica does not truncate its log.** Chosen. It is local, and holds for whichever replica becomes the primary.

The price is a WAL beyond its retention limit while a range has no reachable intact source and some voter has not answered. A voter that
was already behind the retained log when the damage occurred is still rebuilt; its rows are too old to use without that log.
