# A backlog of many types exceeded `--memory`

**Found by** an independent test of backlogs. 600,000 messages of 150 types took nodes with `--memory 320MiB` to 594 MiB (453 MiB in 0.5.0).

**Cause.** Each table, type and shard had 2,048 permits, and nothing bounded their sum. A started message takes about 2 KB.

**Fix.** A shard has one permit for each 16 KiB of its part of `--memory`, and at least 8,192. Once they are taken, only a type or a sink with fewer than 64 starts work, so those that hang stop no other.
The same case now peaks at 271 MiB in its 95 s (one run).

**Test.** `TestBacklogOfManyTypesHasBoundedMemory`. The invariants check the sum.

**Cost.** While a shard's permits are taken, a further type runs about 64 messages at a time on it.

**Left.** The waiting retries (2,048) and the bytes of unanswered tasks (4 MiB) still have limits only for each type and worker.
