# Long lists and large settings took a node beyond `--memory`

**Found by** an independent test of the HTTP port. Four `DeleteDeadLetters` bodies with 4 million empty IDs doubled a node's
memory. A table whose `origin.backupId` had 7 MB did so at every restart.

**Cause.** An empty string takes 2 bytes encoded and 16 decoded, and only writes had a bound on their fields. Table
settings had no size limit, and every configuration has a copy.

**Fix.** Both ports refuse an admin or `DeleteDeadLetters` request above 256 KiB before they decode it. Settings have at
most 1 KiB. No valid request is near either limit.

**Tests.** `TestLongListsAreRefusedBeforeDecoding`, `TestInvalidCallsNameCauseAndChangeNothing`.
