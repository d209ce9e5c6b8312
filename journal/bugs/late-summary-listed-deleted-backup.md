# A late summary listed a backup whose objects were deleted

## Symptom

An independent test of backups delayed a runner's write of its summary. Meanwhile another runner completed the job and retention expired the backup, or `backup delete` ran in another
cluster. The write then succeeded, and `backup list` showed a backup that failed its verification.

## Cause

A job confirmed its claim only before the write, and the conditional write succeeds once the other summary is deleted.

## Fix

Every deletion now removes the manifests before any object of a partition, and a summary without its manifest is no backup. The runner reads the manifest after its write, also if its job
has ended meanwhile, and withdraws the summary. A listing names one that a crashed runner has left as a problem. The manifests had been deleted last, to show that a deletion was
incomplete; a marker object does that now. `backup delete` lists the summaries again after the manifests, and the job confirms its claim again, so it does not succeed beside that command.

## Wrong guesses

The first plan was to withdraw the summary if the claim is no longer the newest. But two runners of one job write the same summary, so a slow one would delete a backup that
the other has reported as complete, as soon as the next job has stored its claim.

`backup delete` first required its marker, so it could not empty a store that refuses writes. An existing test showed that.

## Cost and limits

A job makes three more requests, and four more if it expires a backup. `backup list` lists the manifests of each table on its page.
At cluster version 4 no claim tells `backup delete` the sequence of a running job, so the race remains there.

## Tests

`TestSummaryThatFollowsDeletionIsNotListed` and `TestInterruptedRetentionListsNoExpiredBackupAndContinues`.
