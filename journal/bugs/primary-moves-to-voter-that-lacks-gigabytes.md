# A planned move chose a voter that lacked 1.5 GB

An independent test of placement suspected it by reading. On three processes, a voter was stopped during 1,500 writes of 1 MB and started again. `partition move-primary` to it
succeeded at once, and writes paused for 1.16 s, on tmpfs. Balancing makes the same move after a restart.

**Cause.** A follower counted as caught up within 2,000 entries of any size, and the new primary fetches the rest while the partition is sealed.

**Fix.** The status reports a follower as caught up only if it also lacks at most 32 MiB, twice what can be in flight. The test is not on the path of an acknowledgement.

**Cost.** A learner that stays over 32 MiB behind does not become a voter.

**Test.** `TestVoterThatLacksManyBytesIsNotCaughtUp`.
