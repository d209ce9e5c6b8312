# A rollback went undetected although the holder had been in contact with the manager

## Symptom

A review of [the undetectable rollbacks](../undetectable-rollbacks.md) found that the argument did not cover this case, and a scripted simulation showed the loss.
B is cut off from the manager and acknowledges writes to A for any length of time. A, which reaches the manager throughout, then fails for more than 20 s, and B restarts
from a snapshot. B and a lagging C continued without those writes.

## Cause

The manager learned a store's position only from that store's node. A knew B's position, but kept it in memory until B asked for it.

## Fix

The answer to a heartbeat names the stores of the nodes that are down, and the next heartbeat carries the sender's marks of them. The manager commits those like
any other mark. B is then quarantined, and the partition waits for A. A mark is a position that was durable, so an intact disk always meets it.

## Cost

About 20 bytes in each answer for each node that is down without a clean stop. Earlier releases ignore the new fields.

## Test

`TestHolderForwardsMarkOfCutOffNode` fails without the fix, which is also its mutant.
