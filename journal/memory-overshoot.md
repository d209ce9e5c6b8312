# A node that is short of CPU time can pass `--memory`

**Problem.** `TestHandlersThatGetLargeItemsAllCommit` reads 200 values of 1 MiB on a node with `--memory 256MiB`, and
requires a peak resident size within that. The usual peak is 210 to 225 MiB. Two of five full test runs, on 32 cores at
a load average of 80 to 95, reached 257 and 259 MiB.

**Ruled out.** Transparent huge pages, a paused worker, and the pooled decode buffers.

**Changed.** The heap's limit leaves up to 32 MiB more for the executable's mapped pages, and a collection starts after
less garbage. This did not end the failures.

**Open.** The cause is not proven. The guess is that the runtime's limit is soft: while the mark phase gets no CPU time,
requests go on allocating large values. The next step is a collector trace of a failing run. If it confirms the guess,
admission of large reads should wait while the heap is above its limit. The test's limit is unchanged.
