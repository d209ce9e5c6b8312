# Upgraded nodes refused every time to live after an outage under a manager of 0.3.0

**Found by** an independent test of commit 013b998, which caused it. A rollback passes through this state.

**Cause.** That manager never marks a gap as measured, so the nodes found no upper bound of the time.

**Fix.** A reading with a present time ahead and without a pending step comes from such a manager. The node takes that time plus a minute as the bound.

**Cost.** Those lifetimes are a minute longer, as on nodes of 0.3.0.

**Test.** `TestLifetimeStartsAfterOutageUnderLeaderOfFormat3`.
