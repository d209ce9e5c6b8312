# A promoted voter held its whole missing log in memory

An independent test of replication found it: a voter that had missed 700 MiB reached 526 MiB with `--memory 300MiB`.

`handleFetched` ignored the source's commit index, so no entry was applied or evicted before the fetch ended. It also
ignored a backlogged disk. It now handles both, as the append and the prefetch do. The cost: after a backlog, the fetch
waits for its resend, 0.1 to 1 s.

Tests: `TestPromotedVoterAppliesEntriesDuringFetch` and `TestFetchWaitsForBackloggedDisk`. The first version of the
latter passed without the fix, because it measured the cache after the promotion had emptied it.
