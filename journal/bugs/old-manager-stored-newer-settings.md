# A manager of 0.4.0 stored newer table settings, and the table's backups did not restore

## Symptom

An independent test of upgrades ran the new `table create --history-retention` while the manager leader ran 0.4.0. Until the finalization, the upgraded manager refused to pause or to restore that table.

## Cause

Release 0.4.0 keeps unknown fields of the settings, and the client sent them. The upgraded manager compared all of a table's settings with the cluster version, and not only those that a call changes.

## Fix

The client already learns that the leader runs 0.4.0, because that has no horizon. It then refuses to create a table with a setting of version 5. The manager judges only the changed settings,
and none of a restored table, whose backup has a cluster version of its own.

## What remains

A table that the command of 0.5.0 has created this way still stores history at cluster version 4. A coordinator of 0.4.0 still accepts `--verify-every`, which takes effect after the upgrade.

## Cost

None.

## Tests

`TestLeaderOfVersion4GetsNoNewerSetting` and `TestTableWithSettingOfLaterVersionIsRestoredAndChanged`.
