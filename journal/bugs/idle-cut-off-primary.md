# An idle primary that was cut off from its voters was not replaced

## Symptom

An independent test of the core cut the links between a primary's node and the other nodes while no request was in flight. The node still reached the
manager. Puts through the other nodes failed for the 60 s of the test, and the status showed no problem.

## Cause

Only the primary reports a stall, and only while a request waits. The requests of the connected side never reached it. The watchers' suspicions were
discarded, because the node answered the manager's probe.

## Fix

Every 5 s, each shard confirms the quorum of one primary for each set of voter nodes, as a read would. If that stalls, its other primaries on those nodes
confirm theirs, and the manager replaces them as any stalled primary.

| Alternative | Why not |
|---|---|
| Probe after a watcher's suspicion | The watchers need not be the voters |
| Let a node that cannot forward a request report it | A client library connects to the primary itself |
| Probe every primary | The idle cost would grow with the number of replicas |

## Cost

Up to one message pair for each other voter, voter set and shard every 5 s. The idle CPU time was not measured again.

## Test

`TestIdlePrimariesThatReachNoVoterAreReplaced` fails without the fix. Its first version could not fail, because it read the primary from the oracle's record instead of asking the node.
