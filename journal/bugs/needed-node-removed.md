# `node remove` accepted a node that a quorum needed

## Symptom

An independent review of the operator's commands suspected this, and a test of the manager confirmed it. One voter is down, and the node of a second
has no usable replica. The first node was removed without `--force`, so its return no longer restored the quorum.

## Cause and fix

The check counted every reachable voter. It now omits those that are known to be missing or quarantined, as a failover does.

## Test

`TestRemovalCountsNoMissingVoter` fails without the fix. Its first version erased an initial member, which the next `SEAL` simply created again.
The case was not run on real processes.
