# Valid S3 responses were taken for damage

## Symptom

An independent test of the backup commands found that a response without `Content-Length` made every chunk "damaged", that
one 409 failed a backup with "is missing", and that `backup list` failed while retention deleted a summary.

## Cause

A read took its length from the header, which the library reports as 0 if it is absent. The library gives 409 and 412 one
code, and both counted as "the object exists". The list treated a summary that was gone like a damaged one.

## Fix

A read continues to the end of the body. A 409 is retried. The list omits a summary that is gone, and a verification that
meets a problem first checks that its backup still exists. `NoSuchBucket` no longer counts as a missing object, except for
the header; that has no test.

## Cost and limits

None.

## Tests

`TestResponseWithoutLengthIsNoDamage`, `TestConflictOfConditionalWriteIsRetried`, `TestListOmitsBackupThatExpiresMeanwhile`
and `TestVerificationOfBackupThatExpiresReportsNoDamage` fail on `2d6563a`. The S3 tests also pass on SeaweedFS.
