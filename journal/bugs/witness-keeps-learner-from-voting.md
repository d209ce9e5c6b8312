# Beside a dead node, a manager member stayed a learner

**Found by** an independent test of the witness. One of five nodes was down under 3,000 calls a second. A member whose syncs took 30 ms more than the others'
started with an empty disk, and did not vote within 45 s.

**Cause.** A learner had to be within 16 entries of the applied index. The witness commits hundreds a second, so that was less than one sync of the learner.

**Fix.** The leader samples its applied index once a second, and compares the learner with that sample. The member now votes after 1.5 s.

**Cost.** A new voter can lack the entries of the last second.

**Test.** `TestSlowLearnerVotesDespiteHighCommitRate`.
