# An erasure was reported as complete while a retained copy could hold the key

**Found by** a review of the manual's known limits.

**Cause.** `keelson_erasure_pending` covered only the runs, the manifest and the WAL of the current store. It was 0 beside quarantined stores, replicas and files,
saved suffixes and `unmigrated` directories, which no purge changes.

**Fix.** The metric is 1 while the node has any of those. It does not depend on a purge: the key's partition may have moved since, so the node cannot know of one.

**What remains.** The bytes stay until the operator deletes the copy. Erasing the key inside it was not built. Such a copy is kept because it may hold writes of another
history, including ones after the purge. A damaged file or a corrupt WAL cannot be rewritten without losing what it was kept for, and no server reads the format of `unmigrated`.
Suffixes and quarantined replicas could be filtered, but only with a durable list of purged keys that reaches nodes without a replica of the partition.

**Cost.** Three directory reads in each scrape. Suffixes are normal after a crash under load, so the metric then stays 1 until they are deleted.

**Test.** `TestErasureIsPendingWhileNodeRetainsData`, for stores, suffixes and `unmigrated`.
