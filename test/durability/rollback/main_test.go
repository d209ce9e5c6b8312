// Package rollback tests, on real processes, disk rollbacks that no reachable high-water mark shows.
package rollback

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	stepTimeout = 90 * time.Second
	// lostWriteCount is the number of writes after the snapshot.
	lostWriteCount = 20
)

type admin = keelsonv1connect.AdminServiceClient

func TestMain(m *testing.M) { harness.Main(m) }

// fixture is a cluster of three nodes with one partition.
type fixture struct {
	*harness.Cluster
	t      *testing.T
	client *client.Client
	// holder has every write, rolledBack loses those after its snapshot, and lagging is down during them.
	holder, rolledBack, lagging *harness.Process
}

func startFixture(t *testing.T, options harness.Options) *fixture {
	t.Parallel()
	options.Shape = devcluster.Shape{NodeCount: 3, PartitionCount: 1}
	cluster := harness.Start(t, options)
	voters := cluster.ListVoters(0)
	return &fixture{Cluster: cluster, t: t, client: cluster.NewClient(), holder: voters[0], rolledBack: voters[1], lagging: voters[2]}
}

func (f *fixture) tryPut(sortKey string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	_, err := f.client.Put(ctx, "key", sortKey, []byte(sortKey))
	return err
}

func (f *fixture) putItem(sortKey string) {
	f.t.Helper()
	f.WaitUntil(stepTimeout, "a write succeeds", func() error { return f.tryPut(sortKey, stepTimeout) })
}

// countItems returns the number of items whose sort key starts with prefix.
func (f *fixture) countItems(prefix string) int {
	f.t.Helper()
	var page client.Page
	f.WaitUntil(stepTimeout, "a scan succeeds", func() (err error) {
		page, err = f.client.Scan(f.t.Context(), "key", client.ScanOptions{StartKey: prefix, EndKey: prefix + "~"})
		return err
	})
	return len(page.Items)
}

// rollBackWrites leaves acknowledged writes only on the holder, which is the only process that still runs. It rolls the
// manager back too, which would otherwise have their marks.
func (f *fixture) rollBackWrites() {
	f.t.Helper()
	f.RollBackBlocks(f.rolledBack, f.writeAfterSnapshot())
}

// writeAfterSnapshot is rollBackWrites without the restore of the node.
func (f *fixture) writeAfterSnapshot() (snapshot string) {
	f.t.Helper()
	members := f.ListManagers()
	snapshots := f.writeAfterSnapshots(append([]*harness.Process{f.rolledBack}, members...)...)
	for index, member := range members {
		f.RollBackBlocks(member, snapshots[index+1])
	}
	return snapshots[0]
}

// writeAfterSnapshots kills the lagging voter, copies the directories of processes at one moment, writes, and kills the manager
// and rolledBack. It starts again after a spurious failover, whose number a restored manager would lack.
func (f *fixture) writeAfterSnapshots(processes ...*harness.Process) (snapshots []string) {
	f.t.Helper()
	f.Kill(f.lagging)
	f.WaitUntil(3*stepTimeout, "one primary takes all writes", func() error {
		f.putItem("old")
		number := f.DescribePartition(0).Number
		f.Pause(processes...)
		snapshots = nil
		for _, process := range processes {
			snapshots = append(snapshots, f.t.TempDir())
			testutil.RequireNoError(f.t, os.CopyFS(snapshots[len(snapshots)-1], os.DirFS(process.BackingDirectory)))
		}
		f.Resume(processes...)
		for index := range lostWriteCount {
			f.putItem(fmt.Sprint("acknowledged-", index))
		}
		if described := f.DescribePartition(0); described.Number == number && described.Primary != "" {
			return nil
		}
		for index := range lostWriteCount {
			f.WaitUntil(stepTimeout, "a delete succeeds", func() error {
				return f.client.Delete(f.t.Context(), "key", fmt.Sprint("acknowledged-", index))
			})
		}
		return errors.New("the partition has failed over")
	})
	f.Kill(append(f.ListManagers(), f.rolledBack)...)
	return snapshots
}

// startOthers starts every process but the holder, and waits until the two nodes take part in the partition.
func (f *fixture) startOthers() {
	f.t.Helper()
	nodes := []*harness.Process{f.rolledBack, f.lagging}
	counts := []int{countActivations(nodes[0]), countActivations(nodes[1])}
	f.StartProcesses(slices.Concat(f.ListManagers(), nodes)...)
	f.WaitUntil(stepTimeout, "the restarted nodes are active", func() error {
		if countActivations(nodes[0]) == counts[0] || countActivations(nodes[1]) == counts[1] {
			return errors.New("a node is not active")
		}
		return nil
	})
}

func countActivations(node *harness.Process) int {
	return bytes.Count(node.ReadLog(), []byte("node is active"))
}

func (f *fixture) requireAcknowledgedWrites() {
	f.t.Helper()
	if count := f.countItems("acknowledged-"); count != lostWriteCount {
		f.t.Fatalf("%d of %d acknowledged writes are left", count, lostWriteCount)
	}
}

func (f *fixture) waitUntilFullyReplicated() *keelsonv1.GetStatusResponse {
	f.t.Helper()
	return f.WaitForStatus(stepTimeout, "the partition is fully replicated", func(status *keelsonv1.GetStatusResponse) bool {
		return status.PartitionCount > 0 && status.PartitionsWithoutPrimary+status.PartitionsUnderReplicated == 0
	})
}
