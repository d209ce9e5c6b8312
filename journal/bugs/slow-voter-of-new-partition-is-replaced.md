# The creation of a table replaced slow voters, and emptied the relays

**Found by** an independent test of 120 nodes on 5 cores. In its rolling restart, a node had 1.4 to 1.6 times the mean primaries.

**Cause.** The restart was not it. The cluster's first table left two kinds of damage:

- A new partition was promoted with a quorum. The primary's entries reached a slow third voter before its SEAL, so it answered MISSING, and after the stall timeout the manager replaced it by a copy on any node.
  That made 508 and 968 copies, and the median node had 17 and 27 peers instead of 7.
- About 11 nodes used twice the CPU time of the others in those 10 s, probably the 12 relays of the routing updates. They got the weight 0, and were still without primaries when the restart began.
  A cell of 8 with one such node and one restarting node gives the others 1.33 times the mean.

**Fix.** A new partition waits up to 3 s for all its voters. No weight changes while 256 reconfigurations are in flight, because the signals then show that work, and moves would add to it.
Four later starts made 0, 115, 257 and 333 copies, the last two while another such cluster started on the same machine.

At that test's `--memory 128MiB`, a collection also started after 1.3 MB of garbage, and collections took a third of the CPU time of a rack's failover. The limit is now at least a 24th of the budget, which is 4 MiB more there.
In three alternating pairs on a busy machine, the start took 5.6 to 6.1 s against 10.3 to 12.1, with no copy, and the failover 0.64 to 0.74 s against 0.89 to 1.22.
The test then passed three runs on 7 cores, with 1.2 times the mean primaries, no copy, and an upgrade of 48 to 54 s.

**Cost.** A table is created at the pace of its slowest voters. It took 12.8 s against 12.2. A node that fails slowly during a long creation keeps its primaries until that ends.

**Wrong guess.** A restarted node's first seconds would make it an outlier, so that the next batch would not wait for it. No log showed that.

**Tests.** `TestCreationWaitsForSlowVoter`, `TestCreationOfLargeTableChangesNoWeight` and `TestSmallBudgetLeavesRoomForGarbage`.

**Voters that are slower still** are replaced as before, but the copy now prefers a node that adds no peer, as does that for a higher replica count. A repair of a lost node stays wide.
With 2 of 48 fake nodes that create no replica, the others had up to 16 peers, and now have 7 or 8 (`TestTableOnSlowNodesStaysInItsCells`). The two slow ones end with 14, instead of 14 and 21.
