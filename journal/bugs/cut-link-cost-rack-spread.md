# One unrelated cut link put quorums into one rack

**Found by** an independent test of the manager, before the release of the link reports.

**How it showed.** Racks a, b and c had 3, 2 and 2 nodes. A link between a and c was cut, and the other node of c was drained. 11 to 13 of 36
partitions got two voters in a, although the remaining node of c reached all their voters. They had no primary after the loss of a.

**Cause.** `ChooseRepairTarget` excluded each node with a cut link while any other target existed, whatever its spread. So did the moves for the spread.

**Fix.** That rule is deleted. A cut link only breaks ties between targets with the same spread. A node that is cut from a voter that stays is still the last resort.
Of two voters in one rack, a move for the spread takes the impaired one, because the other rack's only node may be cut from it.

**Tests.** `TestUnrelatedCutLinkCostsNoSpread` and `TestSpreadMoveReplacesVoterWithCutLink`.

**Cost.** A node with one known cut link may have further ones, which show only once it holds the replica. That takes one more copy for each.

## What is left

A partition has voters in the racks a, b and b, and the only node of c is cut from that in a. It would have to move within a first, which improves nothing by
itself, so its quorum stays in b until the link works. The status warns of it. Moving the impaired voter first does not help, because that voter is not crowded.
A fix has to plan two moves, and was not tried. `TestSpreadThatNeedsTwoMovesBesideCutLink` shows it.
