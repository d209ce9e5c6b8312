# `table split` kept starting splits after its interruption

**Found by** an independent test of splits. After Ctrl-C and the command's exit, a table grew from 24 partitions to 55.

**Cause.** Each call renewed a lease of 3 s in the planner, which nothing withdrew. The command also abandoned its running call, and reported an unknown outcome.

**Fix.** The leases are gone: a requested split starts only while its call is in the manager. A call lasts 250 ms instead of 1 s, and the interrupted command waits for its end.
A field that withdraws the lease would not help after SIGKILL or for other callers of the API.

**Cost.** A caller that pauses between calls starts no split meanwhile. The command of 0.5.0 pauses for up to 500 ms, so it splits a table more slowly.

**Tests.** `TestNoSplitStartsAfterItsCall`, `TestInterruptedSplitWaitsForItsCall`.
