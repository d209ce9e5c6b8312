# A node that was short of CPU time passed `--memory`

**Found by** the project's own tests. `TestHandlersThatGetLargeItemsAllCommit` reads 200 values of 1 MiB on a node with `--memory 256MiB`, and
requires a peak resident size within that. The usual peak is 210 to 225 MiB. Two of five full test runs, on 32 cores at
a load average of 80 to 95, reached 257 and 259 MiB.

**Ruled out.** Transparent huge pages, a paused worker, and the pooled decode buffers.

**Changed.** The heap's limit leaves up to 32 MiB more for the executable's mapped pages, and a collection starts after
less garbage. This did not end the failures.

**Cause.** The runtime's limit is soft. While one thread of the collector lacks CPU time, the mark phase cannot end, and
the other threads go on allocating values of 1 MiB at over 1 GB/s.

More load did not reproduce it: 80 runs at a load average of 50 peaked at 229 MiB. Suspending one running thread at a
time for 60 ms with ptrace did, in nearly every run.

| Variant, with suspended threads | Peak, MiB |
|---|---|
| Unchanged | up to 540 |
| The I/O pool waits while the heap is above its limit | up to 567. Wrong place: the loads of requests run in the event loop |
| Large loads wait too | up to 295. Small loads decompressed whole blocks |
| With that counted towards the allowance | up to 271. Loads that were already admitted add 50 MiB |
| They wait once the heap has passed the collection's goal and 3/4 of the limit | up to 244 in 30 runs |

**Fix.** While a collection is overdue in that sense, large loads, background loads and large frames of clients wait for it.
A fixed lower threshold would force collections whenever the caches are full. Stopping the event loop would delay
replication and heartbeats.

**Cost.** Two reads of runtime metrics for each such load or frame.

**Test.** `TestLargeItemsStayWithinMemoryWhileThreadsLackCPUTime` peaks at 415 to 634 MiB without the fix (9 runs), and at 209 to
244 with it (30 runs).
