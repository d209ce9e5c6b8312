package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// startSinglePartition starts three nodes of the release with a cluster version.
func startSinglePartition(t *testing.T, version uint32) *fixture {
	t.Parallel()
	f := &fixture{t: t, oldBinary: harness.GetBinaryOfVersion(t, version), newBinary: harness.GetBinary()}
	f.Cluster = harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1},
		Configure: func(spec *devcluster.Spec) { spec.Binary = f.oldBinary },
	})
	return f
}

// replaceBinary stops and starts one process at a time.
func (f *fixture) replaceBinary(binary string, processes ...*harness.Process) {
	f.t.Helper()
	for _, process := range processes {
		if process.IsRunning() {
			f.Terminate(process)
		}
		process.InstallBinary(binary)
		f.StartProcesses(process)
	}
}

func (f *fixture) putItem(sortKey string) {
	f.t.Helper()
	writer := f.NewClient()
	f.WaitUntil(3*timeout, "a write succeeds", func() error {
		ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
		defer cancel()
		_, err := writer.Put(ctx, "key", sortKey, []byte(sortKey))
		return err
	})
}

func (f *fixture) requireItem(sortKey string) {
	f.t.Helper()
	reader := f.NewClient()
	f.WaitUntil(timeout, "the item "+sortKey+" is read", func() error {
		item, err := reader.Get(f.t.Context(), "key", sortKey)
		if err == nil && string(item.Value) != sortKey {
			return fmt.Errorf("the item is %v", item)
		}
		return err
	})
}

// waitForQuarantine waits until exactly nodes hold a quarantined replica, and returns the IDs in that order.
func (f *fixture) waitForQuarantine(nodes ...*harness.Process) (entryIDs []string) {
	f.t.Helper()
	f.WaitUntil(3*timeout, fmt.Sprintf("%v hold a quarantined replica", nodes), func() error {
		response, err := harness.TryAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
		entryIDs = nil
		for _, node := range nodes {
			for _, entry := range response.GetEntries() {
				if entry.Node == node.Name && entry.Kind == "replica" {
					entryIDs = append(entryIDs, entry.Id)
				}
			}
		}
		if err != nil || len(response.UnconfirmedNodes) > 0 || len(response.Entries) != len(nodes) || len(entryIDs) != len(nodes) {
			return errors.Join(fmt.Errorf("the list is {%v}", response), err)
		}
		return nil
	})
	return entryIDs
}

// abandonQuorum upgrades all servers, and recovers the partition from a voter that lacks the item "lost".
func (f *fixture) abandonQuorum() (abandoned []*harness.Process) {
	f.t.Helper()
	f.replaceBinary(f.newBinary, slices.Concat(f.ListManagers(), f.ListNodes())...)
	f.putItem("first")
	f.WaitUntilHealthy()
	survivor, abandoned := f.ListNodes()[0], f.ListNodes()[1:]
	f.Terminate(survivor)
	f.putItem("lost")
	f.Kill(abandoned...)
	f.StartProcesses(survivor)
	f.forceRecovery("")
	f.putItem("new")
	f.StartProcesses(abandoned...)
	f.waitForQuarantine(abandoned...)
	return abandoned
}

func (f *fixture) forceRecovery(source string) {
	f.t.Helper()
	previousCount := f.DescribePartition(0).RecoveryCount
	f.WaitUntil(timeout, "the forced recovery starts", func() error {
		if f.DescribePartition(0).RecoveryCount > previousCount {
			return nil
		}
		request := &keelsonv1.ForceRecoverRequest{Source: source, Confirm: true}
		response, err := harness.TryAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.ForceRecover, request)
		return errors.Join(fmt.Errorf("the response is {%v}", response), err)
	})
}

func TestFinalizationIsRefusedWhileQuorumNeedsOldNode(t *testing.T) {
	f := startSinglePartition(t, 5)
	stragglers := f.ListNodes()[1:]
	f.replaceBinary(f.newBinary, harness.Exclude(f.ListProcesses(), stragglers...)...)
	f.putItem("first")
	f.WaitUntilHealthy()
	f.Pause(stragglers...)
	f.WaitUntil(timeout, "the finalization is refused for a quorum", func() error {
		// A call can go to a paused node.
		_, err := f.RunCommand(t.Context(), "cluster", "finalize-upgrade", "--yes", "--endpoints", f.ListNodes()[0].Address)
		if err == nil {
			t.Fatalf("the finalization has succeeded, although the quorum needs one of %v", stragglers)
		}
		if text := err.Error(); !strings.Contains(text, "quorum needs") || !strings.Contains(text, stragglers[0].Name) {
			return err
		}
		return nil
	})
	f.Resume(stragglers...)
	f.putItem("second")

	// One dead node does not block it.
	f.replaceBinary(f.newBinary, stragglers[0])
	f.Kill(stragglers[1])
	f.WaitUntil(timeout, "the finalization succeeds", f.finalizeUpgrade)
	f.putItem("third")
}

func TestRollbackKeepsQuarantinedReplicas(t *testing.T) {
	harness.RunForEachRelease(t, testRollbackKeepsQuarantinedReplicas)
}

func testRollbackKeepsQuarantinedReplicas(t *testing.T, version uint32) {
	f := startSinglePartition(t, version)
	abandoned := f.abandonQuorum()
	for _, binary := range []string{f.oldBinary, f.newBinary} {
		f.replaceBinary(binary, f.ListProcesses()...)
		f.requireItem("new")
		f.waitForQuarantine(abandoned...)
		testutil.RequireValue(t, "the cluster version", f.GetStatus().ClusterVersion, version)
	}
	f.forceRecovery(f.waitForQuarantine(abandoned...)[0])
	f.requireItem("lost")
}

// Either release replaces a node that returns empty, and rebuilds the manager, from servers of the other one.
func TestLostDirectoriesAreRebuiltFromOtherRelease(t *testing.T) {
	harness.RunForEachRelease(t, testLostDirectoriesAreRebuiltFromOtherRelease)
}

func testLostDirectoriesAreRebuiltFromOtherRelease(t *testing.T, version uint32) {
	f := startSinglePartition(t, version)
	f.putItem("first")
	manager, node := f.ListManagers()[0], f.ListNodes()[0]
	for _, binary := range []string{f.newBinary, f.oldBinary} {
		for _, process := range []*harness.Process{node, manager} {
			f.Kill(process)
			f.WipeData(process)
			f.replaceBinary(binary, process)
			if process == manager {
				f.runCommand(binary, "manager", "rebuild", "--yes")
			}
			f.WaitUntilHealthy()
			f.putItem(process.Name)
		}
		f.runCommand(binary, "partition", "move-primary", "0", node.Name)
		f.requireItem("first")
		testutil.RequireValue(t, "the cluster version", f.GetStatus().ClusterVersion, version)
		f.replaceBinary(f.newBinary, f.ListProcesses()...)
		f.WaitUntilHealthy()
	}
}
