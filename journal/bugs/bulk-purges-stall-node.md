# 50,000 purges in one partition stalled other tables for seconds

**Found by** an independent test that restored a backup whose log had 50,000 purges among 100,000 items. Another table stalled for 3.6 s, and a restart took 13.5 s.

**Cause.** Each purge splits a segment, until a rewrite of the file joins the parts. Five costs grew with their number:

| Where | Cost | Fix |
|---|---|---|
| `recordErasureLocked` and `removeRanges`, under the engine's mutex | binary searches for every segment in every commit | They search only for the segments that a deleted range overlaps |
| The rewrite | one disk read for each segment, so it fell behind and the segments accumulated | A read spans the following segments of its extent |
| The end of a merge | every output segment against every remaining range. Purges during the merge did not count towards the next rewrite | A search, and they count |
| The memtable | each range deletion of an entry copied all earlier ranges and visited all records | Insertion in place, and one visit for each entry |
| `RangeSet.Add` in loops of commits and reads | a copy for each range | `AddInPlace` and `MakeRangeSet` |

The first profile named only the first row. The reads of the rewrite and the memtable showed in a second one.

**Result.** Three nodes on three cores of a busy machine, two runs each:

| | Before | After |
|---|---|---|
| The restore | 85 s, 78 s | 14 s, 17 s |
| The slowest put to another table | 6.6 s, 8.1 s | 0.3 s, 1.6 s |
| From a crash of all nodes to that table's first put | 8.3 s, 9.1 s | 0.9 s, 1.2 s |
| The highest resident size | 720 MiB, 746 MiB | 341 MiB, 339 MiB |

**What remains.** A commit still copies the segment list of each run that it changes, and counts references for all segments, without comparing keys. Their number is bounded
by the purges that arrive during one rewrite of a file. Files of a gigabyte were not measured.

**Tests.** `TestRemovalVisitsOnlyOverlappingSegments`, `TestRewriteAfterManyPurgesNeedsFewReads` and `TestPurgesDuringMergeLeaveFewSegments` count operations, and fail without the fix.
`TestRangeDeletionsAndWritesOfOneEntryApplyInOrder` checks the memtable's new order of work.
