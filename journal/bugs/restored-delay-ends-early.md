# A restored timer's delay ended early by a clock step of the original

## Symptom

An independent test of the operator's commands sent a message with a delay of 60 s while the clocks were 50 s behind, corrected them, and
restored a backup into another cluster. The message ran after 16 s. In the original it waited.

## Cause

A delay is stored relative to the sum of the cluster's clock steps. No backup had that sum, so the sum of the other cluster applied.

## Fix

The summary has the sum at the cut. The restored table's settings hold its difference from the sum of the new cluster, and the primaries add
it. A restore in the same cluster also counts the steps since the backup.

## Cost and limits

A sum that is too high makes a delay late by at most the time between the backup and its restore. A clock error that the original had not
noticed at the cut still counts as elapsed time, like an outage: nothing in the backup shows it.

## Tests

`TestRestoredTimerKeepsDelayAcrossClockStepOfOriginal` fails without the fix.

## Rejected options and wrong guesses

The first version stored only the accepted steps, and the independent test still failed: it takes the backup at once after `accept-time`, and a node
learns of that with its next heartbeat. The sum now includes the lead of the coordinator's wall clock, which also covers a step that is pending.
