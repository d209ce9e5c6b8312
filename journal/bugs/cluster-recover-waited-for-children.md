# `cluster recover` waited for ever after it had completed a split

**Found by** an independent test of splits, which lost two of three machines just after a `SPLIT` entry.

**Cause.** The command planned once. The parent's recovery committed the split, and the children got its three voters. The command then waited for their primaries.

**Fix.** While it waits, the command recovers each further partition without a quorum. The operator has not seen that plan, so it must abandon only nodes in `--lost`, and must carry no warning.
In particular, `--allow-empty` does not apply: a child whose clone is late would lose its items. After 10 s of such a refusal, the command fails with it and says to repeat it.

**Test.** `TestRecoveryThatCompletesSplitRecoversChildren`.
