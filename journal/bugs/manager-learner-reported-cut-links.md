# A manager learner reported cut links that worked

**Found by** an independent test of the manager, by reading, before the release of the link reports.

**How it showed.** After 5 s as a learner, a member reported each follower as silent. The status then named a fault of each, and `manager remove`
skipped the guard that keeps a working voter while another member does not vote.

**Cause.** Followers send their periodic message only to voters, but a learner also expected it.

**Fix.** Only a voter counts silence.

**Test.** `TestLearnerReportsNoCutLink`.

**Cost.** None.
