# A copy kept the rows of a history that a fork had discarded

**Found by** the simulator (seed 20249: "replicas diverged"). It was not reproduced on real processes.

**How it showed.** A learner whose log ended at index 13 installed a chunk of index 19. A failover on a replica in doubt then continued from an earlier
entry than that. The learner applied the new history, became complete at index 19, and had other rows than the other replicas.

**Cause.** A replica compares only its log with the forks. A chunk can be ahead of the log, and the progress kept its index without its number.

**Fix.** The progress also holds that number. If the entry that the replica applies at that index has another one, the copy starts again in the same
write, and keeps its log. Until that entry is applied, a chunk with another number is installed only if the log has both entries, so one comparison covers all chunks.

**A gap in that fix.** An independent test on real processes found that a shorter new history never reaches that index, so the copy neither ended nor started again.
An earlier entry with a higher number now restarts it too, and lowers the copy index.

| Option | Verdict |
|---|---|
| Compare the copy index with the forks in a primary's message | After a crash, the log can be past the fork while the progress is not, and no message has the forks again |
| Quarantine the replica | Without the number, it would also hit copies of the winning history after plain crashes |
| Reset the log | A voter has acknowledged its entries |

**Cost.** After a reconfiguration during a copy, one chunk from each source may be fetched in vain. Earlier releases ignore the field, and their chunks in progress are not checked.

**Test.** `TestCopyKeepsNoChunkOfDiscardedHistory`.
