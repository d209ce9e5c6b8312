# A node did not start on a disk that another program kept full

**Found by** an independent reading of the storage, and then shown on real processes. With `--memory 256MiB` and one partition, 1 of 12 nodes that had taken about 300 MiB did not finish its start in 43 s.

**Cause.** A start deletes the runs that no manifest lists, and writes them again from the WAL. The other program took their blocks. The replay then waited for space as soon as
one shard's memtables exceeded that shard's part of the memory, which is an eighth of the node's at most. The writes since the last checkpoint can be half of it, and all in one shard.

**Fix.** On a full disk, the replay waits only once the memtables of all shards have one and a half times the store's memory. The row caches and the heap are nearly empty then. Such a shard serves reads and votes, and takes no write until it has flushed.

**What remains.** A crash during a checkpoint can leave more than that, on a node whose interval follows its memory and not `--log-retention`. That start still waits, because it would otherwise exceed `--memory`.

**Test.** `TestRecoveryOfOneShardOnFullDiskUsesMemoryOfAll`.
