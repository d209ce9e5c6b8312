# A write was lost with the oldest WAL segment

**Found by** an independent reading of the storage code. Real processes of 2d6563a confirmed it: a secondary's oldest segment, which held all
records of an idle partition, was deleted while the primary was down. The node started without an error, voted with a lagging voter, and
an acknowledged key was absent, also after the primary's return.

**Cause.** Recovery accepted any first segment, and checked only the replicas that still had a record. The log's end was intact, so no
high-water mark objected.

| Option | Verdict |
|---|---|
| Require a WAL record for each partition with a progress record | Misses a replica that was never flushed, which is the likeliest case |
| Store the log's first position before each release | Chosen |

**Fix.** `synced-bounds` holds that position, and a log that starts later is corrupt. The scan of a quarantined store reports the gap too.
An earlier release would release segments without updating the file, so the check starts with cluster version 4.

**Cost.** One more sync for each checkpoint that releases segments.

**Tests.** `TestLossOfOldestOrNewestSegmentIsCorruption`, `TestLossOfOldestWALSegmentQuarantinesStore`,
`TestEarlierReleaseMayReleaseSegmentsWithoutStartCheck`.
