# The index of the retained WAL was in no budget

**Found by** an independent test of limits. With one of three nodes down, 24 million small writes took the others to 342 MiB with `--memory 288MiB`.
After a crash, the collector ran continuously during the replay, and the first write succeeded after 38 s.

**Cause.** A log keeps 8 bytes for each entry, and retention was bounded only in bytes of the WAL.

**Fix.** A checkpoint also ends the retention where the logs' indexes reach an eighth of `--memory`, and checkpoints are at most half of `--memory` apart.
That bounds the entries of a replay too. The default of 2 GiB keeps 33 million entries, which is more than 4 GiB of WAL hold.

| Alternative | Why not |
|---|---|
| Limit `--log-retention` to twice the memory | It shortens the retention of large entries, whose index is negligible |
| A sparse index | The WAL is shared, so a lookup would scan other partitions' records. The replay would stay as long |

**Cost.** On a small node with small writes, a voter that is down needs a copy sooner, and a backup's hold ends sooner.

**Left.** A start still decodes the whole retained WAL on one thread, at about 2 million entries a second.

**Test.** `TestLogsForAnAbsentVoterEndAtTheirEntryLimit`.
