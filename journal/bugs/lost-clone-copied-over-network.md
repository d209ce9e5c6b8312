# A crash turned a child's clone into a copy over the network

**Found by** the simulator's check for needless copies, in 2 of 2,000 seeds with `-focus split`.

**Cause.** A voter of a child had logged committed entries, and crashed before the flush of its clone. Recovery applied those entries to the empty rows. A clone is the state before them, so it no longer fitted.

**Fix.** Recovery obeys the same limit as the running replica, and applies nothing until the clone is installed or refused.

**Test.** `TestCloneThatIsLostInCrashIsRepeated` fails without the fix.
