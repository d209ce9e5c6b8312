package control_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func runCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) {
	t.Helper()
	_, err := cluster.RunCommand(t.Context(), arguments...)
	testutil.RequireNoError(t, err)
}

// TestAllMembersAreReplaced ends with nodes whose command lines name no current member.
func TestAllMembersAreReplaced(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	load, removed := cluster.StartLoad(verify.Options{}), cluster.ListManagers()
	members := removed
	for _, old := range removed {
		added := cluster.AddProcesses(devcluster.RoleManager, 1)[0]
		runCommand(t, cluster, "manager", "add", added.Address)
		members = append(harness.Exclude(members), added)
		waitForVoters(cluster, members)
		old.AllowExit()
		runCommand(t, cluster, "manager", "remove", old.Address, "--yes")
		members = harness.Exclude(members, old)
		waitForExit(cluster, old)
	}
	memberIDs := waitForVoters(cluster, members)
	for _, process := range append(cluster.ListNodes()[:2], members...) {
		cluster.Terminate(process)
		cluster.StartProcesses(process)
		cluster.WaitUntilHealthy()
		waitForVoters(cluster, members)
	}
	last := removed[len(removed)-1]
	cluster.StartProcesses(last)
	last.AllowExit()
	waitForExit(cluster, last)
	if after := waitForVoters(cluster, members); !maps.Equal(after, memberIDs) {
		t.Fatalf("member IDs changed from %v to %v", memberIDs, after)
	}
	load.Check()
}

func TestLostManagerWaitsForRebuild(t *testing.T) {
	t.Parallel()
	for name, wipedCount := range map[string]int{"majority": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{})
			load, members := cluster.StartLoad(verify.Options{}), cluster.ListManagers()
			createTable(cluster, "second")
			cluster.WaitUntilHealthy()
			before := cluster.GetStatus()
			if _, err := cluster.RunCommand(t.Context(), "manager", "rebuild", "--yes"); err == nil || !strings.Contains(err.Error(), "has a leader") {
				t.Fatalf("the rebuild of a healthy manager returned %v", err)
			}

			cluster.Kill(members...)
			for _, member := range members[len(members)-wipedCount:] {
				cluster.WipeData(member)
			}
			// A new node must not make the empty members create a second cluster.
			cluster.AddProcesses(devcluster.RoleNode, 1)
			cluster.StartProcesses(members...)
			requireNoLeader(t, members)
			cluster.WaitForStatus(harness.RecoveryTimeout, "the status asks for a rebuild", (*keelsonv1.GetStatusResponse).GetRebuildRequired)
			load.WaitForProgress()

			runCommand(t, cluster, "manager", "rebuild", "--yes")
			waitForVoters(cluster, members)
			cluster.WaitUntilHealthy()
			if after := cluster.GetStatus(); after.ClusterId != before.ClusterId || after.Generation == before.Generation || after.TableCount != 2 {
				t.Fatalf("status changed from {%v} to {%v}", before, after)
			}
			requireFailover(cluster, load)
			load.Check()
		})
	}
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	cluster := startCluster(t, harness.Options{
		Shape:        devcluster.Shape{ManagerCount: 1, NodeCount: 2, PartitionCount: 1, ReplicaCount: 1},
		ManagerFlags: []string{"--initial-nodes", "1"},
	})
	nodes, member := cluster.ListNodes(), cluster.ListManagers()[0]
	cluster.Kill(cluster.ListProcesses()...)
	for _, process := range []*harness.Process{member, nodes[0]} {
		cluster.WipeData(process)
		cluster.StartProcesses(process)
	}
	runCommand(t, cluster, "cluster", "init", "--timeout", "60s")
	cluster.FindManagerLeader()
	cluster.StartProcesses(nodes[1])
	nodes[1].AllowExit()
	waitForExit(cluster, nodes[1])
	cluster.WaitForLogText(harness.RecoveryTimeout, nodes[1], "belongs to cluster")
	if status := cluster.GetStatus(); status.NodeCount != 1 {
		t.Fatalf("the new cluster has %d nodes, expected 1", status.NodeCount)
	}
}

func TestMistypedMemberChangesAreRefused(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	members := cluster.ListManagers()
	requireRefusal := func(expected string, arguments ...string) {
		t.Helper()
		if _, err := cluster.RunCommand(t.Context(), append(arguments, "--timeout", "1m")...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("%v returned %v, expected a refusal with %q", arguments, err, expected)
		}
	}
	requireRefusal("no manager member answers", "manager", "add", members[0].HTTPAddress)
	requireRefusal("has no member", "manager", "remove", members[0].HTTPAddress, "--yes")
	waitForVoters(cluster, members)

	added := cluster.AddProcesses(devcluster.RoleManager, 1)[0]
	runCommand(t, cluster, "manager", "add", added.Address)
	waitForVoters(cluster, cluster.ListManagers())
	cluster.Kill(added)
	cluster.WaitForStatus(harness.RecoveryTimeout, "the status names the dead member", func(status *keelsonv1.GetStatusResponse) bool {
		return len(status.Warnings) == 1 && strings.Contains(status.Warnings[0], added.Address+": It is unreachable")
	})
	requireRefusal("reachable", "manager", "remove", members[0].Address, "--yes")
	runCommand(t, cluster, "manager", "remove", added.Address, "--yes")
	waitForVoters(cluster, members)
}

func TestStatusWithoutLeaderBlamesNoNode(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	cluster.Kill(append(cluster.ListManagers(), cluster.ListNodes()[0])...)
	for range 2 {
		if _, err := cluster.RunCommand(t.Context(), "status", "--timeout", "8s"); err == nil || !strings.Contains(err.Error(), "no manager leader") {
			t.Fatalf("status returned %v, expected an error that names the missing leader", err)
		}
	}
}
