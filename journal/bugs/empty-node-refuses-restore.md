# A node that had just started empty refused a restore

**Found by** one failure of `TestRestoreSurvivesLossOfDiskAndResumesAfterCancellation`.

**How it showed.** `backup restore` failed with "needs cluster version 4, but it is 1" in a cluster of version 4.

**Cause.** A node has version 1 until it has stored the version from its admission, and it serves calls before that.

**Fix.** Below the newest version, a restore first compares the node's version with the manager's. If that is higher, the client retries.

**Test.** `TestEmptyNodeRefusesNoRestoreForItsClusterVersion`.
