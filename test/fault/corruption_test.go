package fault_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// corruptItem flips a bit in each stored copy of the first item of data, in the files whose path contains directory.
func corruptItem(t *testing.T, cluster *harness.Cluster, node *harness.Process, data dataset, directory string) {
	t.Helper()
	_, value := data.generateItem(0)
	flipCount := 0
	for _, path := range node.ListDataFiles("*") {
		if !strings.Contains(strings.TrimPrefix(path, node.BackingDirectory), directory) {
			continue
		}
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if offset := bytes.Index(content, value[1000:1016]); offset >= 0 {
			cluster.FlipBit(path, int64(offset))
			flipCount++
		}
	}
	if flipCount == 0 {
		t.Fatalf("no file of %s in %q holds the item", node, directory)
	}
}

func TestBitFlipInSyncedLogRebuildsNode(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition})
	data := dataset{"log", 4 << 20}
	data.writeItems(t, cluster.NewClient())
	load := cluster.StartLoad(verify.Options{})
	storeIDs, faultTarget := listStoreIDs(cluster), cluster.FindPrimary(0)
	cluster.Kill(faultTarget)
	corruptItem(t, cluster, faultTarget, data, "/wal/")
	cluster.StartProcesses(faultTarget)
	waitForNewStore(cluster, faultTarget, storeIDs)
	checkEveryVoter(t, cluster, load, data)
	requireSameStores(t, cluster, storeIDs, faultTarget)
}

func TestBitFlipInTableFileReachesNoClientOrLearner(t *testing.T) {
	t.Parallel()
	for _, reader := range []string{"client", "learner"} {
		t.Run(reader, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{
				Shape: devcluster.Shape{NodeCount: 4, PartitionCount: 1}, NodeFlags: []string{"--log-retention", "8MiB"},
			})
			store, data := cluster.NewClient(), dataset{"table", 24 << 20}
			data.writeItems(t, store)
			load := cluster.StartLoad(verify.Options{})
			storeIDs, voters := listStoreIDs(cluster), cluster.ListVoters(0)
			faultTarget := voters[1]
			cluster.Kill(faultTarget)
			corruptItem(t, cluster, faultTarget, data, "/pebble/")
			cluster.StartProcesses(faultTarget)
			cluster.WaitUntilHealthy()
			if reader == "learner" {
				harness.CallAdmin(cluster, keelsonv1connect.AdminServiceClient.SetReplicas, &keelsonv1.SetReplicasRequest{ReplicaCount: 4})
				cluster.WaitForStatus(harness.RecoveryTimeout, "the copy ends", func(status *keelsonv1.GetStatusResponse) bool {
					return status.CopiesTotal > 0
				})
			}
			cluster.WaitUntil(harness.RecoveryTimeout, "the damage is detected", func() error {
				if listStoreIDs(cluster)[faultTarget.Name] != storeIDs[faultTarget.Name] {
					return nil
				}
				_, err := harness.TryAdmin(cluster, keelsonv1connect.AdminServiceClient.MovePrimary, &keelsonv1.MovePrimaryRequest{Node: faultTarget.Name})
				data.requireItems(t, store)
				return fmt.Errorf("%s still has its store after a primary move with the result %s", faultTarget, fmt.Sprint(err))
			})
			checkEveryVoter(t, cluster, load, data)
			requireSameStores(t, cluster, storeIDs, faultTarget)
		})
	}
}
