package fault_test

import (
	"os"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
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
		if offset := testutil.FindStoredBytes(path, content, value[1000:1016]); offset >= 0 {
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
	storeIDs, faultTarget := cluster.ListStoreIDs(), cluster.FindPrimary(0)
	cluster.Kill(faultTarget)
	corruptItem(t, cluster, faultTarget, data, "/wal/")
	cluster.StartProcesses(faultTarget)
	waitForNewStore(cluster, faultTarget, storeIDs)
	checkEveryVoter(t, cluster, load, data)
	requireSameStores(t, cluster, storeIDs, faultTarget)
}
