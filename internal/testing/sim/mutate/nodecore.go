package main

// These mutants remove the rules of the node core. A test of this package requires the detection of each one.
var _ = registerMutants(nodeCoreMutants)

var nodeCoreMutants = []mutant{
	{name: "release-before-durable", test: "TestPowerLossAfterCheckpointLosesNothing", edits: []edit{{
		"node/nodecore/checkpoint.go", "n.commit.scheduleWhenDurable(end, QueueMaintenance,", "n.commit.scheduleWhenDurable(0, QueueMaintenance,",
	}}},
	{name: "checkpoint-without-flush", test: "TestPowerLossAfterCheckpointLosesNothing", edits: []edit{{
		"node/nodecore/checkpoint.go", "c.node.database.Flush()", "error(nil)",
	}}},
	{name: "checkpoint-without-write-back", test: "TestPowerLossAfterCheckpointLosesNothing", edits: []edit{{
		"node/nodecore/checkpoint.go", "s.store.BeginWriteBack()", "",
	}}},
	{name: "release-needed-segments", test: "TestCheckpointKeepsSegmentsOfLaggingVoter", edits: []edit{{
		"node/nodecore/checkpoint.go", "c.node.log.Release(needed)", "c.node.log.Release(c.start)",
	}}},
	{name: "no-flush-after-copy", test: "TestFinishedCopyCausesFlush", edits: []edit{{
		"node/nodecore/shard.go", "if s.NeedsCopyFlush() {", "if false {",
	}}},
	{name: "no-sync-of-backlog", test: "TestBacklogIsSyncedBatchByBatch", edits: []edit{{
		"node/nodecore/commit.go", "case durable < commit.requestedEnd:", "case false:",
	}}},
	{name: "announce-unsynced-end", test: "TestFailedAllocationAcknowledgesNothing", edits: []edit{{
		"node/nodecore/commit.go", "if uint64(durable) == commit.durable.Load() {", "durable = commit.requestedEnd\nif uint64(durable) == commit.durable.Load() {",
	}}},
	{name: "ignore-failed-sync", test: "TestFailedSyncStopsNode", edits: []edit{{
		"node/nodecore/commit.go", `return fmt.Errorf("sync the WAL: %w", syncErr)`, "_ = fmt.Sprint()",
	}}},
	{name: "ignore-full-disk", test: "TestFullDiskRefusesWrites", edits: []edit{{
		"node/nodecore/backpressure.go", "case n.IsDiskFull():", "case false:",
	}, {
		"node/nodecore/backpressure.go", "case n.IsDiskFull() &&", "case false &&",
	}}},
	{name: "unbounded-backlog", test: "TestBacklogIsBoundedWhileDiskIsStalled", edits: []edit{{
		"node/nodecore/backpressure.go", "case s.IsBacklogAbove(n.config.Limits.BacklogBytes):", "case false:",
	}}},
	{name: "stall-not-reported", test: "TestStalledSyncIsReported", edits: []edit{{
		"node/nodecore/commit.go", "n.commit.syncStart.Store(int64(n.driver.GetTime()))", "",
	}}},
	{name: "generation-not-stored", test: "TestGenerationIsStored", edits: []edit{{
		"node/nodecore/control.go", "n.directory.JoinCluster(clusterID, generation)", "n.directory.JoinCluster(clusterID, 0)",
	}}},
	{name: "peer-mark-not-raised", test: "TestPeersDetectOldDisk", edits: []edit{{
		"node/nodecore/environment.go", "mark.CompareAndSwap(old, uint64(position))", "true",
	}}},
}
