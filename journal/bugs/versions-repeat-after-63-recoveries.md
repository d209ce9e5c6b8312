# Versions could repeat after 63 forced recoveries

A review of the documented limits listed it. Each manager generation has 64 recovery counts, which are the high part of a version. The 64th recovery of a partition took the first count of the next generation.

**Fix.** That recovery is refused, and the error asks for a manager rebuild, which brings 63 more.

**Test.** `TestForcedRecoveryIsRefusedBeforeVersionsRepeat`.
