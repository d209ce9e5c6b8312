# A backup of 64 MiB reported an upload of 525 bytes

**Found by** a rerun of the independent test that moves the primary every 2 s.

**Cause.** A task whose term had ended stored its objects for its repetition, but not their size.

**Fix.** The stored progress has the sum. A round can count twice if a runner crashes after its term and before its checkpoint.

**Test.** `TestBackupKeepsUploadsOfEndedTerms`.

**Since release 0.5.0,** the uploaded size is the sum of the manifest's new objects, so nothing counts twice.
