# A restore that succeeded left the pin of a crashed attempt

## Symptom

An independent test of backups killed the node that served `backup restore` between its pin and the table's creation. The command succeeded elsewhere, but that backup and all later ones outlived `--keep` by 7 days.

## Cause

Each attempt names its pin by its own version epoch, and the job deletes only the table's. The temporary file of an unfinished write also counted as a pin.

## Fix

A pin holds its call's session. An attempt that has the table deletes that session's other pins before it starts the job. A listing omits temporary files.
The first fix looked only at the pins of the table's backup. A second independent test completed a backup before the retry, which then selected that one.

## Rejected options

With one pin for all attempts, a failed attempt would delete the pin of the one that has created the table. The job would also need the session, which the table's settings lack.

## Cost

One listing for each restore, and one read for each other running restore from the URL.

## Limits

A command that fails with an unknown outcome still leaves its pin. So does a store that executes the crashed attempt's write after that listing.

## Tests

`TestCompleteRestoreLeavesNoPinOfEarlierAttempt`, `TestCallUnpinsOnlyItsOtherAttempts` and `TestTemporaryFileIsNoPin`.
