# One partition without a quorum blocked the creation of residents elsewhere

An independent test of workflows killed 2 of 6 nodes, and started a worker whose first resident ID was in a partition without a quorum. None of the
37 residents of other partitions started within 60 s.

**Cause.** A node created the listed IDs in sequence, and retried each indefinitely.

**Fix.** Each partition has its own sequence, in which a failed ID moves to the end. A fixed number of concurrent requests would fill up with the
IDs of the unavailable partition, each for 5 s. A node now has one request in flight for each partition that has listed IDs.

**Test.** `TestUnavailableResidentDelaysNoOther` fails without the fix.
