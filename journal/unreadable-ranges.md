# An unreadable range stays in its run

**Problem.** [Read errors of 15 s lost intact rows](bugs/read-errors-condemn-intact-files.md). No timeout separates a bad sector from a failing path to the disk,
but a bad sector must still be repaired from another replica within seconds.

| Option | Result |
|---|---|
| A longer timeout | Moves the limit, and delays every real repair |
| Remove blocks only if the disk can read something else at that moment | Covers a failure of the whole disk, but not one of some files or blocks. Used only for the WAL and the small files |
| Remove them as before, and read the quarantined file later | Unsound. Merges meanwhile drop the deletes that hide its rows, and mix older with newer runs, so deleted rows and older values would return |
| Keep the segment, skip it in queries, and merge only newer runs | **Chosen** |

Only the chosen one was built. Its parts:

- **The mark is not in the manifest.** The stored rows are unchanged, so a new process either reads them or finds the error again. The format stays the same.
- **The progress record says which damaged ranges are only unreadable.** A range that has failed a checksum or a scrub, or that a copy has skipped, has wrong
  rows although the engine can read them. Release 0.5.0 ignores and drops the field, and then treats the range as lost, as it always has.
- **The replica installs its own rows as a chunk.** Removing the range from the damage would save a rewrite, but the row cache, the workflows' timers and
  running loads hold results with skipped rows. A repair already replaces all those.
- **No merge into the base run while a segment is unreadable.** A merge around the range leaves a piece of every run there, and those must merge among themselves
  or the node reaches 96 runs and refuses writes. Merging only newer runs bounds their number with the existing policy. It also keeps the rewrite of a
  damaged file from spreading the marks over the whole file during a failure of the disk.
- **The replica drives the retries,** once in each pass of its fetcher. A retry waits at least as long as the previous one took, because a failing read can block a disk for seconds.

**Result.** After 15 s of failed reads on three nodes, 100 of 100 sampled items were read, against 0 before.
