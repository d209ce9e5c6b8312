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

// stopManagers leaves the partition with a primary, also if a spurious failover was in progress.
func (f *fixture) stopManagers() {
	f.t.Helper()
	f.WaitUntil(stepTimeout, "the primary serves without a manager", func() error {
		f.StartProcesses(f.ListManagers()...)
		f.putItem("old")
		f.Kill(f.ListManagers()...)
		return f.tryPut("old", 10*time.Second)
	})
}

// rollBackWrites leaves acknowledged writes only on the holder, which is the only process that still runs.
func (f *fixture) rollBackWrites() {
	f.t.Helper()
	f.RollBackBlocks(f.rolledBack, f.writeAfterSnapshot())
}

// writeAfterSnapshot is rollBackWrites without the restore.
func (f *fixture) writeAfterSnapshot() (snapshot string) {
	f.t.Helper()
	f.Kill(f.lagging)
	f.stopManagers()
	f.Pause(f.rolledBack)
	snapshot = f.t.TempDir()
	if err := os.CopyFS(snapshot, os.DirFS(f.rolledBack.BackingDirectory)); err != nil {
		f.t.Fatal(err)
	}
	f.Resume(f.rolledBack)
	for index := range lostWriteCount {
		f.putItem(fmt.Sprint("acknowledged-", index))
	}
	f.Kill(f.rolledBack)
	return snapshot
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
