package upgrade_test

import (
	"context"
	"slices"
	"strings"
	"testing"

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
