package upgrade_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// Release 0.1.0 has stored no list of stores and no record of its forced recovery. Every process restarts, so no routing
// table is left either.
func TestRebuildAtVersion1FindsForcedRecovery(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, oldBinary: harness.GetReleasedBinary(t), newBinary: harness.GetBinary()}
	f.Cluster = harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1},
		Configure: func(spec *devcluster.Spec) { spec.Binary = f.oldBinary },
	})
	ctx, cancel := context.WithTimeout(t.Context(), 4*timeout)
	defer cancel()
	survivor, abandoned := f.ListNodes()[0], f.ListNodes()[1:]
	f.Kill(abandoned...)
	f.WaitUntil(timeout, "the forced recovery starts", func() error {
		_, err := harness.TryAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.ForceRecover, &keelsonv1.ForceRecoverRequest{Confirm: true})
		if f.DescribePartition(0).RecoveryCount > 0 {
			return nil
		}
		return err
	})
	version, err := f.NewClient().Put(ctx, "later", "", nil)
	testutil.RequireNoError(t, err)

	f.Kill(f.ListProcesses()...)
	f.WipeData(f.ListManagers()[0])
	for _, process := range f.ListProcesses() {
		process.InstallBinary(f.newBinary)
	}
	f.StartProcesses(slices.Concat(f.ListManagers(), abandoned)...)
	f.WaitForStatus(timeout, "the status asks for a rebuild", (*keelsonv1.GetStatusResponse).GetRebuildRequired)
	f.WaitUntil(timeout, "the rebuild starts", func() error {
		_, err := f.RunCommand(ctx, "manager", "rebuild", "--yes", "--wait=false")
		return err
	})
	f.WaitForStatus(timeout, "the rebuild waits for a voter that has never registered", func(status *keelsonv1.GetStatusResponse) bool {
		return len(status.RebuildAwaitedNodes) == 1 && strings.HasPrefix(status.RebuildAwaitedNodes[0], "unregistered-")
	})
	f.StartProcesses(survivor)
	f.WaitForStatus(timeout, "the rebuild asks for the node count", func(status *keelsonv1.GetStatusResponse) bool {
		return len(status.Warnings) == 1 && strings.Contains(status.Warnings[0], "--node-count")
	})
	_, err = f.RunCommand(ctx, "manager", "rebuild", "--yes", "--node-count", "3", "--timeout", timeout.String())
	testutil.RequireNoError(t, err)

	item, err := f.NewClient().Get(ctx, "later", "")
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the version of the item that was written after the forced recovery", item.Version, version)
	testutil.RequireValue(t, "the cluster version", f.GetStatus().ClusterVersion, 1)
}

// The nodes have never had a leader of this release, so only their routing tables name the missing node and its table.
func TestRebuildAtVersion1UsesRoutingTables(t *testing.T) {
	t.Parallel()
	f := startReleasedCluster(t, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 4*timeout)
	defer cancel()
	request := &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 1, ReplicaCount: 1}
	_, err := f.NewClient().GetAdmin().CreateTable(ctx, request)
	testutil.RequireNoError(t, err)
	var description *keelsonv1.DescribePartitionResponse
	f.WaitUntil(timeout, "the table is placed", func() error {
		description = harness.CallAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.DescribePartition, &keelsonv1.DescribePartitionRequest{Table: "events"})
		if description.Primary == "" {
			return errors.New(description.Problem)
		}
		return nil
	})
	holder := f.FindProcess(description.Primary)
	f.Kill(holder)
	others := harness.Exclude(f.ListNodes(), holder)
	for _, process := range others {
		f.Kill(process)
		process.InstallBinary(f.newBinary)
		f.StartProcesses(process)
		f.WaitUntil(timeout, process.Name+" is active", func() error {
			if strings.Count(string(process.ReadLog()), "node is active") < 2 {
				return errors.New("the second process has not logged its activation")
			}
			return nil
		})
	}

	f.Kill(f.ListManagers()...)
	for _, member := range f.ListManagers() {
		f.WipeData(member)
		member.InstallBinary(f.newBinary)
	}
	f.StartProcesses(f.ListManagers()...)
	f.WaitUntil(timeout, "the rebuild starts", func() error {
		_, err := f.RunCommand(ctx, "manager", "rebuild", "--yes", "--wait=false")
		return err
	})
	f.WaitForStatus(timeout, "the rebuild waits for the holder", func(status *keelsonv1.GetStatusResponse) bool {
		return slices.Equal(status.RebuildAwaitedNodes, []string{holder.Name})
	})
	_, err = f.RunCommand(ctx, "manager", "rebuild", "--yes", "--wait=false", "--missing", holder.Name, "--timeout", timeout.String())
	testutil.RequireNoError(t, err)
	if _, err := f.NewClient().GetAdmin().CreateTable(ctx, request); !errors.Is(err, client.ErrAlreadyExists) {
		t.Fatalf("the second creation returned %v, expected %v", err, client.ErrAlreadyExists)
	}
}
