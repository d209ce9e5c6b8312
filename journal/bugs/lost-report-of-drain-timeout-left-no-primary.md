# A lost report of a split's drain timeout left a partition without a primary

**Found by** the simulator: seed 91000028982 with `-focus split`, at `f9b59e87`. A partition answered `NOT_PRIMARY` for the remaining 3 minutes of a healed cluster, whose status showed nothing.

**Cause.** A voter missed the last entry before `SPLIT`, so the drain timed out and the primary ended its term. It said so in one `REFUSED`, which was lost. The leader that had asked for the split would have
got another in answer to its next command, but it had died. The new leader's inventory had come during the drain and showed a primary.

**Fix.** A replica that has ended its own term repeats `REFUSED` every 500 ms until it leaves that number (`reportEndedTerm`). Older managers already understand it.

**Cost.** One response each 500 ms for such a replica.

**Test.** `TestPartitionFailsOverAfterLostReportOfDrainTimeout`, and the mutant `ended-term-is-reported-once`. It was not repeated on real processes, where it needs a leader's death within the drain's 200 ms.
