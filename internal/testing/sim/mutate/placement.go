package main

// These mutants remove the rules of placement.
var _ = registerMutants([]mutant{
	{name: "zones-never-spread", focus: "placement", edits: []edit{{
		"manager/scheduler/repair.go", "rp.nodes.Loads, usesZones)", "rp.nodes.Loads, usesZones && false)",
	}}},
	{name: "balancing-ignores-spread", focus: "placement", edits: []edit{{
		"manager/placement/balance.go", "if !keepsSpread(replicas, source, target) {", "if slices.Contains(replicas, target) {",
	}, {
		"manager/placement/balance.go", " || isZoneTaken(source, target)", "",
	}, {
		"manager/placement/balance.go", "!isZoneTaken(source, target)", "true",
	}}},
	{name: "balancing-ignores-primary-zone", focus: "placement", edits: []edit{{
		"manager/placement/balance.go", "OrderByPrimaryZone(b.mover.GetPrimaryZone(partition), partition, target, replicas[0]) > 0", "false",
	}}},
	{name: "zones-spread-before-last-node", test: "TestClusterSpreadsAfterLastNodeHasZone", testPackage: "manager/leader", edits: []edit{{
		"manager/scheduler/repair.go", `return n.Zone == "" &&`, "return false &&",
	}}},
	{name: "zone-stored-before-finalization", test: "TestZonesWaitForClusterVersion5", testPackage: "manager/leader", edits: []edit{{
		"manager/nodes/heartbeat.go", "rg.term.State.GetClusterVersion() >= id.ClusterVersion5 && r.Zone", "r.Zone",
	}}},
	{name: "failover-ignores-primary-zone", test: "TestFailoverAndDrainPreferPrimaryZone", testPackage: "manager/leader", edits: []edit{{
		"manager/promotion/pair.go", "p.OrderByPrimaryZone(nodeX, nodeY),", "",
	}}},
	{name: "drain-ignores-primary-zone", test: "TestFailoverAndDrainPreferPrimaryZone", testPackage: "manager/leader", edits: []edit{{
		"manager/scheduler/maintain.go", "p.OrderByPrimaryZone(n, best),", "",
	}}},
	{name: "no-replica-is-evicted", focus: "placement", edits: []edit{{
		"manager/placement/space.go", "case now >= n.evictionTime:", "case false:",
	}}},
	{name: "eviction-ignores-spread", test: "TestEvictionKeepsSpread", testPackage: "manager/leader", edits: []edit{{
		"manager/placement/space.go", " || !keepsSpread(replicas, source, target)", "",
	}}},
	{name: "evicting-node-is-refilled", test: "TestLargeReplicasDoNotMoveBackAndForth", testPackage: "manager/leader", edits: []edit{{
		"manager/placement/balance.go", " && !n.hasEvicted", "",
	}}},
	{name: "watermark-ignores-cluster-usage", test: "TestNodesOnOneFileSystemBehaveAsWithoutDisks", testPackage: "manager/leader", edits: []edit{{
		"manager/placement/space.go", "max(lowWatermark, usedBytes/capacityBytes+usageMargin)", "lowWatermark",
	}}},
	{name: "repair-ignores-space", test: "TestDiskAboveLowWatermarkGetsNoReplica", testPackage: "manager/leader", edits: []edit{{
		"manager/placement/node.go", "measureDrawback(kept, n)", "MeasureCrowding(kept, n, nil)",
	}}},
	{name: "repair-fills-disks", test: "TestRepairOfLostZoneLeavesDisksWritable", testPackage: "manager/leader", edits: []edit{
		{"manager/placement/node.go", " || !n.CanHold(replicaBytes)", ""},
		{"manager/placement/node.go", " || !n.CanStartCopy(replicaBytes)", ""},
	}},
	{name: "full-target-hides-others", test: "TestTargetWithoutRoomHidesNoTargetWithWorseSpread", testPackage: "manager/placement", edits: []edit{{
		"manager/placement/node.go", " || !n.CanHold(replicaBytes)", "",
	}}},
	{name: "strays-stay", test: "TestReplacementInheritsCell", testPackage: "manager/leader", edits: []edit{{
		"manager/placement/stray.go", "for target.isAdopting &&", "for false &&",
	}}},
})
