# Every copy needs room and progress

## Problem

A target was chosen by its present usage, and a copy was cancelled only if its primary got no answer or the disk was full. An independent test showed
[five ways](bugs/copies-without-room-or-progress.md) in which a repair then never ended. Real copies take hours, so a false cancellation is as bad as a missed one.

## Progress

| Option | Assessment |
|---|---|
| The leader cancels a copy whose bytes have not grown for `--replace-delay` | Not built. It cannot tell a failure from a wait for the copy rate, which yields to requests, and each new leader would start again |
| The same, with a flag for such waits | Not built. A node of an earlier release sets no flag, and would lose its throttled copies |
| The copy adds up the time of its failed requests since the latest chunk (chosen) | Waits never count, an earlier release reports 0, and the sum outlives a leader |

The sum also grows while all sources are down. The leader therefore acts only after it has seen failures for 10 s under a working primary.
A learner's log has a timer in the leader, because only the primary knows what it has sent. That one does start again with a new leader.
The simulator found the consequence (`-impairments`, seed 55390): with a new leader every 11 s, the primary moved back and forth for ever. A learner that does not exist is
therefore cancelled once its partition has had a configuration for each other voter, which the record shows. It has nothing to lose.

A silent learner first gets another primary, after 10 s. That costs a pause of milliseconds and loses no bytes. With a move only after the timeout, one cut link would cost
5 minutes for each 4 partitions. For the same reason a stall marks the node, and not only the partition, unless another copy to it has made progress meanwhile.
Repairs then go elsewhere, even to a worse rack, and the moves that restore the spread test the node again.

## Room

The manager knew only each node's mean replica size, which is far too low for a table of large partitions beside many small ones. It is also up to 10 s old.

| Option | Assessment |
|---|---|
| Sizes from the inventories | Tried on paper. They repeat the estimate from the node's start, because a new one takes disk reads |
| Inspect each partition before its copy | Not built. It adds a round trip and a timeout to every repair, and to balancing |
| Start with the mean, and check again when the first chunk has brought the size (chosen) | A wrong start wastes about a second. The size is kept, in 4 bytes of padding, so it does not repeat |

A copy stays reserved until its node's next heartbeat, or a third copy could start between the end of two and the report of their bytes.

## Cost

- A repair that would end above 90% now waits, with a reason. Before, the last one began below 90% and could fill the disk.
- A voter that copies in place for over 5 s is inspected every 5 s.
- The choice of a target takes about 20% longer. The table has the medians, in ms, of three alternating runs on one core. The first three rows have 600 nodes and 40,000 partitions
  (`BenchmarkRepairOfRack`), and the others 1,000 and 25,000 (`BenchmarkScale`). The second column also has the changes of other parts since dc7f7ba5.

| Operation | Before | After |
|---|--:|--:|
| The spread of all partitions | 3.3 | 3.3 |
| Targets for the 5,000 replicas of a rack | 102 | 121 |
| The same in three zones | 70 | 83 |
| A failover of 1,000 primaries | 25 | 24 |
| A new leader | 33 | 34 |

On real processes with `--copy-rate 256KiB` and `--replace-delay 3s`, a repair took 115 s through the restarts of all three members, and no copy was cancelled for a stall.

## Limits

- A learner whose node is down keeps its copy for `--replace-delay`, like a voter, because a reboot is shorter than a copy. The status names it.
- Leaders that each last less than `--replace-delay` never cancel a learner that exists but acknowledges nothing, unless its chunks fail too.
- A new leader forgets the nodes on which copies have failed.
