package damage_test

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// Only the catch-up of the returning voter reads the primary's disk.
func TestHangingWALReadCountsAsStall(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}, DiskFaults: true,
	})
	f := &fixture{Cluster: cluster, t: t, store: cluster.NewClient()}
	voters := f.ListVoters(0)
	source, lagging := voters[1], voters[2]
	f.Kill(lagging)
	f.writeKey(0)
	f.writeKey(1)
	// A new primary has no applied entry in memory.
	f.movePrimary(0, source)
	source.Disk.SetReadDelay(5 * time.Second)
	defer source.Disk.SetReadDelay(0)
	f.StartProcesses(lagging)
	f.WaitForLogText(harness.RecoveryTimeout, f.ListManagers()[0], `"node":"`+source.Name+`","state":"stalled"`)
}
