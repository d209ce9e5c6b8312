# Where the time goes on 1,000 machines

## Questions

1. On 50 machines: do the upgrade and the split fail no call that they should not? The [last rehearsal](rehearsal-with-balancing.md#second-question) did not repeat them, and their errors came from machines that a host starves.
2. On 1,000 machines: does a node's cost stay flat, and is the target of 1.4 million ops/s reached? Each client then has 1,000 connections, the manager has 100,000 partitions,
   and the slowest of 1,000 machines decides whether a call fails. Neither 32 cores nor 200 machines can show that.

The provider granted at most 500 machines. The second question is therefore asked of 500, with the target's whole load, partitions and workflows, so each has twice the cores and twice the share.
