# `node remove` gave up the only holder of acknowledged writes without `--force`

An independent test of restores followed the status's advice while a failover waited beside a restored directory. 20 of 20 puts were absent at once, and neither the status nor the prompt had named a loss.

**Cause.** The guard counted a suspected voter in the remaining quorum.

**Fix.** The call is refused without `--force` while a partition waits for the node without a timeout, and the status names the loss. A wait with a timeout still ends by a plain removal, which loses nothing that the timeout would keep.

**Test.** `TestRemovalOfHolderEndsWaitOfSuspectedReplica`. It and two tests of real processes removed such a node without `--force`, and now pass the flag.
