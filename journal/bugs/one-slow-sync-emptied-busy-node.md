# One slow sync took every primary from a busy node

**Found by** the simulator: seed 77200012163 with `-focus split,rollback,rebuild,feed`, at `e52fa8eb` and still at `f9b59e87`. A primary moved 6 minutes after the last fault.

**Cause.** A node had one timer for its time as an outlier, whatever the reason, and the reason of the last heartbeat decided the verdict. A node with a hot partition stays a `cpu` outlier at the weight 0.25,
so its timer expires every 4 s. If its syncs happened to take 15 ms at that moment, it got the verdict `disk` and the weight 0 without the documented 8 s. The hot partition then overloaded the next node, which waited for
its own slow sync. The seed had seven such verdicts at `f9b59e87`, and the status blamed healthy disks.

**Fix.** The reasons `disk` and `network` have their own timer, `ioEvidence`. The seed now has no such verdict.

**Cost.** A `cpu` outlier whose disk or link really fails loses its last primaries after 8 s instead of up to 4. Syncs of 150 ms still take 300 ms.

**Test.** `TestBriefSlowSyncsMoveNoHotPartition`, `TestBriefDiskOrNetworkSignalDoesNotEmptyCPUOutlier`, and the mutant `cpu-evidence-counts-for-disk`. It was not repeated on real processes.

**Wrong guess.** The symptom is that of [the moves near saturation](primaries-move-near-saturation.md), whose fix does not apply to a node with the weight 0.
