# A restart turned a pending step into an outage, and a delay of 7 days ended at once

**Found by** an independent test of commit 013b998. Most clocks stepped 30 days ahead, and all processes restarted just before the step's acceptance.

**Cause.** Every step that closed a gap counted as an outage, and an outage counts for delays.

**Fix.** A step that was pending without a gap stays marked across restarts and leader changes. When the restart turns out to be a cold start, the leader
adds it to the total that delays ignore. Restarting the step's 10 minutes instead would only have postponed the early timer.

**Cost.** If the clocks were corrected during the restart, the total rises anyway. Earlier delays then wait for the age, and are late by what it missed.

**Test.** `TestRestartTurnsNoPendingStepIntoOutage`.
