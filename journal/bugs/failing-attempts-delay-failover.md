# Partitions whose promotions kept failing delayed the failover of a healthy one

## Symptom

An independent test of the core killed one node of a table with 10,000 partitions and cut the link between the other two. Both still reached the manager. The failover
of another table, on connected nodes, then took 62 s instead of 0.07 s.

## Cause

The manager runs 1,024 reconfigurations at a time, and the others waited in one queue. A promotion that cannot succeed holds its slot for up to 8 s and then queues again.

## Fix

Each recent failure of a partition, up to three, bars it from a further fifth of the slots and puts it in a later queue. A first attempt therefore waits only for other first attempts.
Priorities alone would still let it wait up to 8 s for a slot. Freeing the slots of slow attempts was rejected, because they are also the sign of overload.

## Cost

Partitions that have failed three times share 40% of the slots, so many of them take longer to recover together.

## Test

`TestFailingPromotionsDelayNoOtherFailover` fails without the fix.
