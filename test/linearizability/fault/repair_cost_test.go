package fault_test

import (
	"strconv"
	"testing"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

func sumMetrics(cluster *harness.Cluster, nodes []*harness.Process, names ...string) (sum float64) {
	for _, node := range nodes {
		for _, name := range names {
			sum += readMetric(cluster, node, name)
		}
	}
	return sum
}

func TestRepairBeyondMemoryFailsNoCallAndWritesLittle(t *testing.T) {
	// Each of the four nodes holds three quarters of the data.
	const memoryBytes, dataBytes, maxWriteRatio = 64 << 20, 112 << 20, 2.5
	cluster := startCluster(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 4, RackCount: 4, PartitionCount: 8},
		NodeFlags: []string{"--memory", strconv.Itoa(memoryBytes)},
		// The pauses that other clusters cause on few cores would be correct verdicts.
		Exclusive: true,
	})
	store, data := cluster.NewClient(), dataset{"repair", dataBytes}
	data.writeItems(t, store)
	dead := cluster.ListNodes()[0]
	survivors := harness.Exclude(cluster.ListNodes(), dead)
	cluster.Kill(dead)
	before := cluster.WaitForStatus(harness.RecoveryTimeout, "the failover ends", func(status *keelsonv1.GetStatusResponse) bool {
		return status.NodesDown == 1 && status.PartitionsWithoutPrimary == 0
	})
	load := cluster.StartLoad(verify.Options{Rate: 500, OperationTimeout: harness.RecoveryTimeout})
	load.WaitForProgress()

	writeMetrics := []string{"keelson_store_flushed_bytes_total", "keelson_store_merged_bytes_total"}
	start, earlierWrittenBytes := load.GetTime(), sumMetrics(cluster, survivors, writeMetrics...)
	earlierCopiedBytes := sumMetrics(cluster, survivors, "keelson_copy_received_bytes_total")
	harness.CallAdmin(cluster, keelsonv1connect.AdminServiceClient.RemoveNode, &keelsonv1.RemoveNodeRequest{Node: dead.Name})
	after := cluster.WaitForStatus(4*harness.RecoveryTimeout, "the repair ends", func(status *keelsonv1.GetStatusResponse) bool {
		return status.CopiesTotal > before.CopiesTotal && status.PartitionsUnderReplicated == 0 &&
			status.CopiesActive+status.CopiesQueued+status.ReconfigurationsActive == 0
	})
	load.WaitForProgress()
	load.Check()
	requireNoFailedOperation(t, load, start)
	if verdictCount := after.NodeFailuresTotal - before.NodeFailuresTotal; verdictCount > 0 {
		t.Errorf("the repair has caused %d verdicts against live nodes", verdictCount)
	}
	// The merges that follow a copy run during these reads, and count too.
	data.requireItems(t, store)
	writtenBytes := sumMetrics(cluster, survivors, writeMetrics...) - earlierWrittenBytes
	copiedBytes := sumMetrics(cluster, survivors, "keelson_copy_received_bytes_total") - earlierCopiedBytes
	cluster.Logf("copied %.0f MiB and wrote %.2f times as much", copiedBytes/(1<<20), writtenBytes/copiedBytes)
	if copiedBytes < memoryBytes || writtenBytes > maxWriteRatio*copiedBytes {
		t.Errorf("the repair copied %.0f bytes and wrote %.0f, expected at least %d and at most %.1f times the copied bytes",
			copiedBytes, writtenBytes, memoryBytes, maxWriteRatio)
	}
}
