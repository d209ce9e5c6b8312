package fault_test

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

var everyLoss = []faultfs.Loss{faultfs.LossTruncate, faultfs.LossZero, faultfs.LossRandom}

// startSlowDiskCluster starts a cluster whose nodes spend most of their time in a sync, and often flush and recycle.
func startSlowDiskCluster(t *testing.T) *harness.Cluster {
	const syncDelay = 10 * time.Millisecond
	cluster := startCluster(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 3, WorkerCount: 1}, DiskFaults: true, NodeFlags: []string{"--log-retention", "8MiB"},
	})
	for _, node := range cluster.ListNodes() {
		node.Disk.SetSyncDelay(syncDelay)
	}
	return cluster
}

func TestAcknowledgedWritesSurvivePowerLossOfAllProcesses(t *testing.T) {
	cluster := startSlowDiskCluster(t)
	load := cluster.StartLoad(verify.Options{ValueBytes: 4000})
	storeIDs, lostPageCount := cluster.ListStoreIDs(), 0
	for _, loss := range append(everyLoss, everyLoss...) {
		lostPageCount += cluster.CutPower(loss, cluster.ListProcesses()...)
		cluster.StartProcesses(cluster.ListProcesses()...)
		load.WaitForProgress()
	}
	load.Check()
	requireSameStores(t, cluster, storeIDs)
	if lostPageCount == 0 {
		t.Fatal("no power loss found an unsynced page")
	}
}

func TestNodesStartUnaidedAfterPowerLossDuringRecovery(t *testing.T) {
	const crashCount, maxRecoveryTime = 5, 300 * time.Millisecond
	cluster := startSlowDiskCluster(t)
	load := cluster.StartLoad(verify.Options{ValueBytes: 4000})
	storeIDs, nodes := cluster.ListStoreIDs(), cluster.ListNodes()
	for _, loss := range everyLoss {
		for range crashCount {
			cluster.CutPower(loss, nodes...)
			cluster.StartProcesses(nodes...)
			time.Sleep(time.Duration(cluster.Random.Int64N(int64(maxRecoveryTime))))
		}
		cluster.WaitUntilHealthy()
		load.WaitForProgress()
	}
	load.Check()
	requireSameStores(t, cluster, storeIDs)
}
