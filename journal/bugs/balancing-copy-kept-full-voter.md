# A balancing copy kept a full voter, and blocked its replacement

**Found by** the simulator: seed 91000104010 with `-impairments` at `d7059f1a`. A partition still had its full voter after 4 minutes, and paused for 1 to 2 s about every 17 s.

**Cause.** Balancing had started a copy that was to replace the primary. One of the other voters was full, and the third was cut from the learner. The change to those three could not become ready, so it failed and was repeated for ever.
No repair starts beside a learner. The choice of the voter that leaves preferred one that was long down or cut off, but not one that was long full.

**Fix.** That choice now also uses the repair's own criterion, `isUnusable`, before the copy's intent. The seed's partition then drops the full voter.

**Cost.** Such a copy no longer evens out the replicas. Until the disk has been full for `--replace-delay`, the change can still fail and be repeated.

**Test.** `TestBalancingCopyReplacesVoterThatHasLongBeenFull`, and the mutant `balancing-copy-keeps-full-voter`. It is a test of the leader, because a script cannot choose balancing's copy. It was not repeated on real processes.
