# Run files were deleted after a manifest had been truncated

**Found by** an independent reading of the storage code. On real processes of 2d6563a, a node whose manifests were cut after their first
record deleted all its run files, and only then found the WAL inconsistent and quarantined what was left. So did a node with one such copy and the
other missing. The other replicas restored every item, but the quarantine is meant to keep what may be the last copy.

**Cause.** Such a manifest looks complete, so the newer files looked like the remains of a crash, which `Open` deleted at once.

**Fix.** If the other copy is damaged or missing, unlisted files are quarantined, and the replicas are rebuilt in place. Otherwise they stay until
the node is admitted. On a full disk they still go at once, because the replay of the WAL may need their space.

A first version quarantined them whenever a copy was missing. `TestFullDiskAtEveryWrite` refuted it: a new store on a full disk can have
only its first copy.

**Tests.** `TestOnlyManifestThatIsTruncatedDeletesNoFile`, `TestUnlistedFileStaysUntilStateIsConfirmed`.

## A suspicion that was wrong

The same reading suspected a scan that restarts after damage: it merges its old memtables over newer files. Its rows are indeed of several
times, but the loader replays every write since the load's start over them. `TestLoadsThatRestartMatchModel` injects such restarts, and passes unchanged code.
