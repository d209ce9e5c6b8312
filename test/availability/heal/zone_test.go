package heal

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func waitForPrimariesInZone(cluster *harness.Cluster, zone string) {
	cluster.WaitUntil(convergenceTimeout, "all primaries are in "+zone, func() error {
		count := 0
		for _, node := range listNodes(cluster) {
			if node.Zone == zone {
				count += int(node.PrimaryCount)
			}
		}
		if count != cluster.GetPartitionCount() {
			return fmt.Errorf("it has %d primaries", count)
		}
		return nil
	})
}

// The lost zone has all primaries and the manager leader.
func TestLostZoneFailsOverAndGetsItsPrimariesBack(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 6, RackCount: 6, ZoneCount: 3, PartitionCount: 30}, NetworkFaults: true,
	})
	status := waitUntilIdle(cluster)
	if slices.ContainsFunc(status.Problems, func(p *keelsonv1.Problem) bool { return p.Kind == string(problem.ZoneSpread) }) {
		t.Fatalf("the status has the problems %v", status.Problems)
	}
	zone := cluster.FindManagerLeader().Zone
	if _, err := cluster.RunCommand(t.Context(), "table", "set", "default", "--primary-zone", zone); err != nil {
		t.Fatal(err)
	}
	waitForPrimariesInZone(cluster, zone)
	load := cluster.StartLoad(verify.Options{KeyCount: 64})
	load.WaitForProgress()
	lost := slices.DeleteFunc(cluster.ListProcesses(), func(p *harness.Process) bool { return p.Zone != zone })
	start, since := time.Now(), load.GetTime()
	cluster.Disconnect(lost...)
	cluster.WaitForStatus(harness.RecoveryTimeout, "the zone's primaries are replaced",
		func(s *keelsonv1.GetStatusResponse) bool { return s.NodesDown == 2 && s.PartitionsWithoutPrimary == 0 })
	elapsed := time.Since(start)
	load.WaitForProgress()
	summary := verify.Summarize(load.ListOperations(since))
	cluster.Logf("the status showed the failover after %v; %v", elapsed.Round(time.Millisecond), summary)
	if *isMeasuring && (summary.MaxLatency >= 2*time.Second || summary.ErrorCount > 0) {
		t.Errorf("the calls had %v, expected no error and less than 2 s", summary)
	}
	cluster.HealNetwork()
	waitForPrimariesInZone(cluster, zone)
	load.Check()
}

func TestStatusNamesZoneWithQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 4, ZoneCount: 2}})
	cluster.WaitForStatus(harness.RecoveryTimeout, "the status has both warnings", func(s *keelsonv1.GetStatusResponse) bool {
		warnings := strings.Join(s.Warnings, "\n")
		return strings.Contains(warnings, `The manager would lose its quorum with the zone "zone-0"`) &&
			strings.Contains(warnings, "8 partitions would lose their quorum with one zone")
	})
}
