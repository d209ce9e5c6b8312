# A table with nearly 1 KiB of settings did not restore

## Symptom

An independent test of backups gave a table a business key scope of 970 bytes. Its backup verified, and the restore failed with "settings has 1042 bytes".

## Cause

The limit of 1 KiB also counted what a restore adds. For the same reason such a table could not be paused, or get a subscription.

## Fix

The limit omits `origin`, which has one of its own, the two flags, and the subscriptions, whose number and names are bounded. Existing backups therefore restore.
A shorter limit for new scopes was rejected: it would refuse programs that work, and help no existing backup.

## Cost

The settings in a configuration can reach about 1.8 KiB after a restore.

## Test

`TestTableWithLargestSettingsIsPausedSubscribedAndRestored`.
