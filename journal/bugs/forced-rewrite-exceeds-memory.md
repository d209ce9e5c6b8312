# A node with damaged blocks exceeded `--memory`

An independent test of copies flipped bits in one node's runs under writes, while its WAL was at `--log-retention`. With `--memory 128MiB`, that node reached 203 to 213 MiB.

**Cause.** A damaged replica keeps its log beyond the retention limit, so a checkpoint rewrote it to the end of the WAL. The limit of such a rewrite was 64 MiB at any `--memory`.
The rewriter holds all decoded entries, and the WAL's buffer holds them again while it grows by doubling.

**Fix.** The limit is a sixteenth of the memory plus 4 MiB, up to 64 MiB. That covers the uncommitted entries of a primary without a quorum. A log that is known to be larger is
no longer read in vain. The same test now peaks at 112 to 114 MiB.

**Cost.** Below 960 MiB of memory, a damaged replica's log keeps the WAL from being recycled sooner, until its repair ends.

**Not built.** A rewrite in parts would need no limit, but new entries would fall between the parts, and recovery reads a rewritten log as one sequence.

**Test.** `TestForcedRewriteStaysWithinItsLimit`.
