# The nodes that held every quorum were declared cut off

**Found by** an independent test of the manager, before the release of the link reports.

**How it showed.** Zones x, y and z had 2, 2 and 5 nodes, and z was cut from the others. Every partition served from x and y. Yet those 4 nodes failed
`/readyz`, their voters were queued for replacement, and the drain of a node of z did not end. With two zones of 3 nodes, 112 of 200 partitions
showed 1 live replica and had 2.

**Cause.** The verdict compared the nodes' numbers of cut links, which only tell which side is larger. A voter that did not count could also
disqualify another.

**Fix.** A partition keeps a largest connected set of its voters, and the numbers only break ties. A node is cut off if it is outside the
connected quorums of most of its partitions, and cut from two nodes that are inside theirs. That also covers a node without replicas. A node that is inside
most of its quorums is never cut off for its links.

**Tests.** `TestLargerSideWithoutQuorumsIsCutOff` and `TestEachPartitionCountsItsConnectedQuorumInEvenSplit`.

**Cost.** The leader visits the partitions of each node with a cut link, when a link changes and once a second. A node that is cut from one of
three racks is still in its quorums, so it now passes `/readyz`. It loses its primaries and replicas as before.
