# A full voter's catch-up took the reserve that later failovers need

**Found by** an independent test of full disks under write load. It was reproduced on three nodes, one of them full, while the other two were killed in turn
under puts of 16 KiB at three rates. With 16 partitions, 1.3 MiB were left and 18 failovers succeeded. With 256, the fourth, fourth and eighth had not ended after 30 s.

**Causes.** Missed entries could take all but 2 MiB. Each partition could also take 64 KiB beyond that in each term, which is 16 MiB for 256.

**Fix.** The node keeps as much space as entries have taken since the disk became full, up to a quarter of the reserve, and a shard's replicas
divide the 64 KiB. All 24 failovers then took under 3 s. Dividing the allowance alone failed, in 2 of 3 runs. A fixed part of the reserve was rejected:
another program can leave less than that, and [a lag that fits](full-voter-limits-ignore-space.md) would again cost a copy.

**Cost.** A full voter is reset for a smaller lag, and is then no complete copy until it has space.

**Tests.** `TestMissedEntriesLeavePartOfReserve` and `TestReplicasOfShardDivideAllowanceOfFullVoter`.

**Left in 0.4.0.** A vote needs a seal, two configuration entries and the entries after the stable index on the disk. The free space still fell by 1 to 2.5 MiB for each
failover, so enough of them use up any reserve. That was fixed later: the node [recycles its WAL](../vote-before-catch-up.md#repeated-failovers-on-a-full-disk).
