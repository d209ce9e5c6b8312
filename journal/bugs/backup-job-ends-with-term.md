# A backup did not finish while its coordinator changed after every round

**Found by** the review of [the fix for short terms](backup-starved-by-short-terms.md), which left it as a known issue.

**How it showed.** The term of partition 0 ended during each upload of a manifest. After 8 terms the job had no checkpoint. With 40,000 partitions,
a term had to last for about 15 s.

**Cause.** The end of a term cancelled the job, and only that term could commit its checkpoint or its summary. The last pass of a restore had the same flaw.

**Fix.** The job's runner continues after its term, and commits by compare-and-swap through the present primary. Each commit replaces a random token in the
record. That fences a replaced runner and one whose commits a rollback has undone, and it tells whether a commit with a lost response was applied.
The cut takes the settings, the age and the configuration number from the present primary. A runner without its term fails no job: it releases the job after an error that lasts
5 s, so moving the primary away from a node with a broken mount still helps.

**Cost.** After a crash or a shutdown of the runner, its job continues 5 s later than before. Each commit needs one more confirmed read, and a runner without its
term writes the record once a second. Below cluster version 4 a job still ends with its term, because a coordinator of 0.3.0 respects no claim.

**A regression,** found by an independent test: a runner with one cut link kept renewing its claim after `node drain`, while its attempt hung for up to 15 minutes.
It now releases the job after 30 s without a completed operation (`TestStalledRunnerWithoutTermReleasesJob`).

**Rejected.** Storing the manifest like a task's result would pass the first test, but the rounds and the cut would still have to fit into one term.
A takeover timer in memory would never expire while terms are short.

**Tests.** `TestBackupFinishesWithCoordinatorTermsOfOneRound` and `TestBackupFinishesWhileCoordinatorMovesAfterEachRound` fail without the fix.
`TestBackupHasSettingsFromAfterTermOfItsRunner` and `TestSilentRunnerIsReplacedDespiteShortTerms` check the runner.
