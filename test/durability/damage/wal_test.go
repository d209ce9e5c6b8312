package damage_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The oldest segment can hold every record of an idle replica, so no later record need show its loss.
func TestLossOfOldestWALSegmentQuarantinesStore(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, NodeFlags: []string{"--log-retention", "64MiB"},
	})
	f := &fixture{Cluster: cluster, t: t, store: cluster.NewClient(), partitionCount: 1}
	node := f.ListNodes()[0]
	f.writeKey(0)
	f.WaitUntilHealthy()
	request := &keelsonv1.CreateTableRequest{Name: "filler", PartitionCount: 1}
	harness.CreateTable(cluster, request)
	filler := &fixture{Cluster: cluster, t: t, store: f.store.SelectTable("filler")}
	for len(node.ListStoreFiles("*.wal")) < 2 {
		filler.writeKey(0)
	}
	f.Kill(node)
	testutil.RequireNoError(t, os.Remove(slices.Min(node.ListStoreFiles("*.wal"))))
	f.StartProcesses(node)
	f.WaitForLogText(waitTimeout, node, harness.StoreQuarantineLogText)
	isCauseLogged := bytes.Contains(node.ReadLog(), []byte("but were released only up to"))
	testutil.RequireValue(t, "whether the WAL has reported the loss", isCauseLogged, true)
	f.WaitUntilHealthy()
	f.movePrimary(0, node)
	f.requireItem(0, 0)
}
