# A returning quorum beside a cut-off node needed over 30 s

## Symptom

An independent test of the failover changes crashed node B and cut A off from B and C, but not from the manager. After B's return, 60 sample keys
were writable in 20 s with 30 partitions, and in 44 s with 20,000. 2d6563a needed 11 s.

## Cause

Three fixes combined. [The quorum probe](idle-cut-off-primary.md) reconfigures idle partitions too. [The failure ranks](failing-attempts-delay-failover.md)
left them 410 slots. [The restart wait](rollback-after-link-cut.md) makes each try A's log first, and each such promotion held a slot until its timeout.

## Fix

The leader counts the consecutive timeouts of each pair of source node and primary node, across partitions. From 16 on, a promotion of that pair
frees its slot at once. One finalization resets the count.

Skipping such pairs was the obvious fix. It would let the failures of one partition discard the longest log of another, and each partition would
still try A during its own 3 s wait. The choice of pairs is therefore unchanged.

## Cost

During a cut, every affected partition retries at its own timeout of up to 8 s, so the manager's load grows with their number. Sealing still needs a slot.
With 20,000 partitions the keys were writable after 23 s, in which the servers used one core instead of half of one.

## Test

`TestPromotionsAcrossCutLinkDoNotFillWindow` fails without the fix. Its first version checked only the 30 s, and passed without the fix at 6,144
partitions. At 20,480 it failed without the fix and passed with it, but took 51 s, so it now checks the queue too.
