# Release 0.3.0 restored backups of cluster version 4 wrongly

## Symptom

An independent test of mixed releases restored a backup from cluster version 4 on a cluster of 0.3.0. The restore succeeded, and a repeated
charge with a business key got another idempotency key. An independent test of expiry did the same with items that had an expiry age, and all of
them were absent. Both changed back when the primary was upgraded.

## Cause

Release 0.3.0 keeps the setting `business_key_scope` without applying it, and misreads the new item header. Nothing in a backup named the
format of its rows, or made an earlier release refuse it.

## Fix

Each partition of a manifest has the cluster version of its primary, and a restore is refused below the highest. From version 4 on, the manifest also has a
suffix in its backup ID, which release 0.3.0 takes for a mismatch.

## Cost and limits

A standby cluster must be upgraded and finalized before its source is finalized. The message of release 0.3.0 calls the backup damaged.

## Tests

`TestFormat3ClusterRefusesBackupOfVersion4` fails without the fix.

## Rejected options and wrong guesses

- The first fix marked only tables with a business key scope, and missed the rows of upgraded tables.
- A new format version in the repository's header has a clear message, but would lock clusters of 0.3.0 out of their own backups at that URL.
