# After a quiet second, the heap and the arena could both take the arena's share

**Found by** `TestHandlersThatGetLargeItemsAllCommit`, which reached 257 to 285 MiB of 256 in about one run of four on a busy machine. A trace of the collector
showed a heap of 175 MB beside a full arena of 104 MiB.

**Cause.** Once a second, the heap's limit becomes whatever the arena leaves of the budget. An empty arena left everything, and a burst of writes filled it within that second.

**Fix.** The heap gets the arena's unused part only up to twice its live size.

**Cost.** A live heap that grows suddenly beyond its own share is collected often for up to a second.

**Test.** `TestHeapBorrowsFromAnEmptyArenaOnlyForLiveObjects`.
