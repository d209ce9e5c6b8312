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

// startSinglePartition starts three nodes with oldBinary.
func startSinglePartition(t *testing.T, oldBinary string) *fixture {
	t.Parallel()
	f := &fixture{t: t, oldBinary: oldBinary, newBinary: harness.GetBinary()}
	f.Cluster = harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1},
		Configure: func(spec *devcluster.Spec) { spec.Binary = oldBinary },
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

// requireRejoin upgrades all servers, and requires full redundancy and a saved suffix on each of nodes.
func (f *fixture) requireRejoin(nodes ...*harness.Process) {
	f.t.Helper()
	f.replaceBinary(f.newBinary, slices.Concat(f.ListManagers(), f.ListNodes())...)
	f.putItem("upgraded")
	f.WaitUntilHealthy()
	f.waitForQuarantine()
	f.requireItem("acknowledged")
	f.WaitUntil(timeout, "the discarded writes are in suffixes", func() error {
		output, err := f.RunCommand(f.t.Context(), "suffix", "list")
		if slices.ContainsFunc(nodes, func(node *harness.Process) bool { return !strings.Contains(output, node.Name+":") }) {
			return errors.Join(fmt.Errorf("the list is %q", output), err)
		}
		return nil
	})
}

// The manager has removed the quarantined replica from the voters, and it blocks the repair.
func TestReplicaWithoutEvidenceIsRepairedAfterUpgrade(t *testing.T) {
	f := startSinglePartition(t, harness.GetFormat2Binary(t))
	primary := f.CrashDuringWrite("unacknowledged")
	f.StartProcesses(harness.Exclude(f.ListNodes(), primary)...)
	f.putItem("acknowledged")
	f.StartProcesses(primary)
	f.waitForQuarantine(primary)
	f.WaitUntil(timeout, "the partition has two voters", func() error {
		if description := f.DescribePartition(0); slices.ContainsFunc(description.Replicas, func(replica *keelsonv1.ReplicaInfo) bool {
			return replica.Node == primary.Name
		}) {
			return fmt.Errorf("the partition is {%v}", description)
		}
		return nil
	})
	f.requireRejoin(primary)
}

// Two of three voters are quarantined, so the partition has no primary.
func TestVotersWithoutEvidenceRejoinAfterUpgrade(t *testing.T) {
	f := startSinglePartition(t, harness.GetFormat2Binary(t))
	first := f.CrashDuringWrite("unacknowledged-1")
	f.StartProcesses(harness.Exclude(f.ListNodes(), first)...)
	f.putItem("acknowledged")
	second := f.CrashDuringWrite("unacknowledged-2")
	f.StartProcesses(harness.Exclude(f.ListNodes(), second)...)
	f.WaitForLogText(3*timeout, f.ListManagers()[0], "a replica is quarantined")
	f.StartProcesses(second)
	f.waitForQuarantine(first, second)
	f.requireRejoin(first, second)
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

// Release 0.1.0 would delete the abandoned replicas, so it has to refuse their directories until the operator has.
func TestRollbackToFormat1KeepsQuarantinedReplicas(t *testing.T) {
	f := startSinglePartition(t, harness.GetReleasedBinary(t))
	abandoned := f.abandonQuorum()
	f.replaceBinary(f.oldBinary, harness.Exclude(f.ListProcesses(), abandoned...)...)
	for _, node := range abandoned {
		f.Kill(node)
		node.InstallBinary(f.oldBinary)
		node.AllowExit()
		testutil.RequireNoError(t, node.Start())
		f.WaitForLogText(timeout, node, "has format version 2, and this release reads version 1")
	}
	f.requireItem("new")

	f.Kill(abandoned...)
	f.replaceBinary(f.newBinary, f.ListProcesses()...)
	entryIDs := f.waitForQuarantine(abandoned...)
	f.WaitForStatus(timeout, "the status names the obstacle to a rollback", func(status *keelsonv1.GetStatusResponse) bool {
		return status.ClusterVersion == 1 && strings.Contains(strings.Join(status.Warnings, " "), "before a rollback")
	})
	f.forceRecovery(entryIDs[0])
	f.requireItem("lost")

	for _, entryID := range f.waitForQuarantine(harness.Exclude(f.ListNodes(), abandoned[0])...) {
		_, err := f.RunCommand(t.Context(), "quarantine", "delete", entryID, "--yes")
		testutil.RequireNoError(t, err)
	}
	f.WaitUntilHealthy()
	f.replaceBinary(f.oldBinary, f.ListProcesses()...)
	f.WaitUntilHealthy()
	f.requireItem("lost")
}

// Release 0.2.0 keeps quarantined replicas, so it opens their directories at either cluster version.
func TestRollbackToFormat2KeepsQuarantinedReplicas(t *testing.T) {
	for index, getBinary := range []func(testing.TB) string{harness.GetReleasedBinary, harness.GetFormat2Binary} {
		clusterVersion := uint32(index + 1)
		t.Run(fmt.Sprint("cluster version ", clusterVersion), func(t *testing.T) {
			f := startSinglePartition(t, getBinary(t))
			abandoned := f.abandonQuorum()
			for _, binary := range []string{harness.GetFormat2Binary(t), f.newBinary} {
				f.replaceBinary(binary, f.ListProcesses()...)
				f.requireItem("new")
				f.waitForQuarantine(abandoned...)
				testutil.RequireValue(t, "the cluster version", f.GetStatus().ClusterVersion, clusterVersion)
			}
			f.forceRecovery(f.waitForQuarantine(abandoned...)[0])
			f.requireItem("lost")
		})
	}
}

func TestFinalizationIsRefusedWhileQuorumNeedsOldNode(t *testing.T) {
	f := startSinglePartition(t, harness.GetReleasedBinary(t))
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
