package heal

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// With -measure the rack holds 4,000 primaries. Each manager member uses one core.
func TestLostRackFailsOverAndIsRebuilt(t *testing.T) {
	t.Parallel()
	const rackCount = 5
	partitionCount := selectSize(100, 20_000)
	cluster := harness.Start(t, harness.Options{
		Shape:        devcluster.Shape{NodeCount: selectSize(5, 15), RackCount: rackCount, PartitionCount: partitionCount},
		ManagerFlags: []string{"--log-level", "info", "--balance-delay", "1h"},
		Configure: func(spec *devcluster.Spec) {
			if spec.Role == devcluster.RoleManager {
				spec.Environment = append(spec.Environment, "GOMAXPROCS=1")
			}
		},
	})
	load := cluster.StartLoad(verify.Options{KeyCount: 64})
	before := waitUntilIdle(cluster)
	var rack []*harness.Process
	primaryCount := uint64(0)
	for _, node := range listNodes(cluster) {
		if node.Rack == "rack-0" {
			rack, primaryCount = append(rack, cluster.FindProcess(node.Name)), primaryCount+uint64(node.PrimaryCount)
		}
	}
	start, since := time.Now(), load.GetTime()
	cluster.Kill(rack...)
	after := cluster.WaitForStatus(harness.RecoveryTimeout, "the rack's primaries are replaced", func(s *keelsonv1.GetStatusResponse) bool {
		return s.ReconfigurationsTotal >= before.ReconfigurationsTotal+primaryCount && s.PartitionsWithoutPrimary == 0
	})
	elapsed := time.Since(start)
	load.WaitForProgress()
	cluster.Logf("%d primaries failed over in %v with %d reconfigurations; %v", primaryCount, elapsed.Round(time.Millisecond),
		after.ReconfigurationsTotal-before.ReconfigurationsTotal, verify.Summarize(load.ListOperations(since)))
	if *isMeasuring && elapsed >= time.Second {
		t.Errorf("the failover took %v", elapsed)
	}

	cluster.WaitForStatus(harness.RecoveryTimeout, "the rack is down", func(s *keelsonv1.GetStatusResponse) bool { return int(s.NodesDown) == len(rack) })
	start, since = time.Now(), load.GetTime()
	for _, node := range rack {
		harness.CallAdmin(cluster, admin.RemoveNode, &keelsonv1.RemoveNodeRequest{Node: node.Name})
	}
	after = waitUntilIdle(cluster)
	cluster.Logf("%d replicas were rebuilt in %v; %v", after.CopiesTotal, time.Since(start).Round(time.Millisecond), verify.Summarize(load.ListOperations(since)))
	load.Check()
}
