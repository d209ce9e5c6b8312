package control_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// refusalDuration is how long a test watches for a manager that must not have a leader.
const refusalDuration = 2 * time.Second

func createTable(cluster *harness.Cluster, name string) {
	harness.CreateTable(cluster, &keelsonv1.CreateTableRequest{Name: name, PartitionCount: 1})
}

func requireTableCount(t *testing.T, cluster *harness.Cluster, expected uint32) {
	t.Helper()
	if status := cluster.GetStatus(); status.TableCount != expected {
		t.Fatalf("the cluster has %d tables, expected %d", status.TableCount, expected)
	}
}

func requireNoLeader(t *testing.T, members []*harness.Process) {
	t.Helper()
	for deadline := time.Now().Add(refusalDuration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, member := range members {
			if value, err := member.ReadMetric("keelson_manager_is_leader"); err == nil && value != 0 {
				t.Fatalf("%s is the leader", member)
			}
		}
	}
}

// corruptSnapshot flips a bit in the member list of the snapshot in the member's log.
func corruptSnapshot(t *testing.T, cluster *harness.Cluster, member *harness.Process) {
	t.Helper()
	for _, path := range member.ListDataFiles("*") {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if offset := bytes.Index(content, []byte(member.Address)); offset >= 0 && strings.Contains(path, "/wal/") {
			cluster.FlipBit(path, int64(offset))
			return
		}
	}
	t.Fatalf("no log file of %s holds a snapshot", member)
}

// TestMemberWithBadDiskNeverVotes commits a table on only two members, takes one of them down, and damages the disk
// of the other. If that member voted, the manager would continue without the table.
func TestMemberWithBadDiskNeverVotes(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"old", "empty", "corrupt"} {
		t.Run(damage, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{})
			load, members := cluster.StartLoad(verify.Options{}), cluster.ListManagers()
			faultTarget, holder, lagging := members[0], members[1], members[2]
			oldIDs := waitForVoters(cluster, members)
			cluster.Kill(faultTarget)
			snapshot := cluster.SnapshotData(faultTarget)
			cluster.StartProcesses(faultTarget)
			waitForVoters(cluster, members)
			cluster.Kill(lagging)
			createTable(cluster, "late")
			cluster.WaitUntilHealthy()

			cluster.Kill(faultTarget, holder)
			switch damage {
			case "old":
				cluster.RollBackData(faultTarget, snapshot)
			case "empty":
				cluster.WipeData(faultTarget)
			case "corrupt":
				corruptSnapshot(t, cluster, faultTarget)
			}
			cluster.StartProcesses(faultTarget, lagging)
			requireNoLeader(t, members)
			load.WaitForProgress()

			cluster.StartProcesses(holder)
			newIDs := waitForVoters(cluster, members)
			if newIDs[faultTarget] == oldIDs[faultTarget] || newIDs[holder] != oldIDs[holder] || newIDs[lagging] != oldIDs[lagging] {
				t.Fatalf("member IDs changed from %v to %v; expected a new one only for %s", oldIDs, newIDs, faultTarget)
			}
			cluster.Kill(holder)
			requireTableCount(t, cluster, 2)
			requireFailover(cluster, load)
			load.Check()
		})
	}
}

func TestLeadershipMovesOffStalledDisk(t *testing.T) {
	cluster := startCluster(t, harness.Options{DiskFaults: true})
	load, members := cluster.StartLoad(verify.Options{}), cluster.ListManagers()
	memberIDs, leader := waitForVoters(cluster, members), cluster.FindManagerLeader()
	leader.Disk.SetStalled(true)
	waitForNewLeader(cluster, leader)
	createTable(cluster, "during-stall")
	leader.Disk.SetStalled(false)
	cluster.Kill(cluster.FindManagerLeader())
	requireTableCount(t, cluster, 2)
	cluster.StartProcesses(members...)
	if after := waitForVoters(cluster, members); !maps.Equal(after, memberIDs) {
		t.Fatalf("member IDs changed from %v to %v", memberIDs, after)
	}
	load.Check()
	requireNoDeaths(t, cluster)
}

func TestManagerRecoversFromFullDisks(t *testing.T) {
	cluster := startCluster(t, harness.Options{DiskFaults: true})
	load, members := cluster.StartLoad(verify.Options{}), cluster.ListManagers()
	memberIDs := waitForVoters(cluster, members)
	for _, member := range members {
		member.Disk.SetFull(true)
	}
	// Each call costs a page of the log, which is extended in steps.
	cluster.WaitUntil(harness.RecoveryTimeout, "a member reports its full disk", func() error {
		_, drainErr := harness.TryAdmin(cluster, keelsonv1connect.AdminServiceClient.DrainNode, &keelsonv1.DrainNodeRequest{Node: "node-0", KeepReplicas: true})
		_, undrainErr := harness.TryAdmin(cluster, keelsonv1connect.AdminServiceClient.UndrainNode, &keelsonv1.UndrainNodeRequest{Node: "node-0"})
		for _, member := range members {
			if bytes.Contains(member.ReadLog(), []byte("the disk is full")) {
				return nil
			}
		}
		return fmt.Errorf("the calls returned %s", fmt.Sprint(drainErr, undrainErr))
	})
	cluster.Restart(members...)
	time.Sleep(time.Second)
	for _, member := range members {
		member.Disk.SetFull(false)
	}
	if after := waitForVoters(cluster, members); !maps.Equal(after, memberIDs) {
		t.Fatalf("member IDs changed from %v to %v", memberIDs, after)
	}
	requireFailover(cluster, load)
	load.Check()
}

// TestPeersDetectRollbackOfNode rolls a node back to a position that the manager's mark does not exceed.
func TestPeersDetectRollbackOfNode(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}})
	load, voters := cluster.StartLoad(verify.Options{}), cluster.ListVoters(0)
	faultTarget, other := voters[1], voters[2]
	cluster.Kill(cluster.ListManagers()...)
	cluster.Pause(faultTarget)
	snapshot := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(snapshot, os.DirFS(faultTarget.BackingDirectory)))
	cluster.Resume(faultTarget)
	// Without the manager, each commit needs the target's acknowledgement.
	load.WaitForProgress()

	cluster.Kill(faultTarget, other)
	cluster.RollBackData(faultTarget, snapshot)
	cluster.StartProcesses(append(cluster.ListManagers(), faultTarget, other)...)
	cluster.WaitForLogText(harness.RecoveryTimeout, faultTarget, "has seen position")
	load.WaitForProgress()
	cluster.WaitUntilHealthy()
	load.Check()
}
