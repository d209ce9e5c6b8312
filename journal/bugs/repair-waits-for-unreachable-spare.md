# A repair waits for a spare node that no copy reaches

**State: open.** The partition serves, but stays a replica short, and the status says `repair_blocked`.

**Found by** the simulator: seed 91000178436 with `-impairments` at `fdae14cb`.

**Cause.** A partition lost a voter just after another had left it. That node keeps its obsolete replica until the partition is redundant, or until it is the only possible target. The other spare was cut off from all nodes.
It had no replica, so no link of it was reported as cut, and `mayBecomeTarget` kept counting it. Five copies to it were cancelled in 4 minutes. With the obsolete replica deleted beforehand, the test's repair completes.

**Tried.** `mayBecomeTarget` omitted the nodes of `listStalled`. Neither the seed nor the test changed, and the reason was not traced.

**Test.** `TestRepairDoesNotWaitForTargetWhoseCopiesAlwaysStall` is expected to fail.
