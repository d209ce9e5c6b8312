package isolation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestSlowDiskLosesItsPrimariesAndKeepsItsVote(t *testing.T) {
	const partitionCount = 6
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: partitionCount}, DiskFaults: true,
	})
	load := cluster.StartLoad(verify.Options{})
	load.WaitForProgress()
	slow := cluster.FindPrimary(0)
	slow.Disk.SetSyncDelay(300 * time.Millisecond)
	startTime := time.Now()
	cluster.WaitUntil(harness.RecoveryTimeout, "the slow node has no primary", func() error {
		for index := range partitionCount {
			if cluster.FindPrimary(index) == slow {
				return fmt.Errorf("it is the primary of partition %d", index)
			}
		}
		return nil
	})
	t.Logf("the primaries moved in %v", time.Since(startTime))
	isReported := slices.ContainsFunc(cluster.GetStatus().Warnings, func(warning string) bool {
		return strings.Contains(warning, "slower than") && strings.Contains(warning, slow.String())
	})
	testutil.RequireValue(t, "the presence of a warning", isReported, true)

	// Every commit now needs the slow node's vote.
	cluster.Kill(cluster.FindPrimary(0))
	load.WaitForProgress()
	slow.Disk.SetSyncDelay(0)
	load.Check()
}
