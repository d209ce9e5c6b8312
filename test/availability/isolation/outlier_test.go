package isolation

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// stealTime suspends process for four fifths of the time, in periods too short for a failover, until stop is called.
func stealTime(t *testing.T, process *harness.Process) (stop func()) {
	done := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(t.Context(), 15*time.Millisecond) {
			select {
			case <-done:
				return
			default:
			}
			stopErr := process.Signal(syscall.SIGSTOP)
			time.Sleep(60 * time.Millisecond)
			if err := process.Signal(syscall.SIGCONT); err != nil || stopErr != nil {
				t.Errorf("signal %v: %v, %v", process, stopErr, err)
			}
		}
	})
	return func() {
		close(done)
		group.Wait()
	}
}

// TestOutlierIsNamedAndLosesPrimaries checks the measurement of each signal. The simulator checks the decisions.
func TestOutlierIsNamedAndLosesPrimaries(t *testing.T) {
	const partitionCount = 12
	for _, reason := range []string{"cpu", "disk", "network"} {
		t.Run(reason, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{
				Shape:      devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: partitionCount},
				DiskFaults: reason == "disk", NetworkFaults: reason == "network",
				Configure: func(spec *devcluster.Spec) { spec.Environment = append(spec.Environment, "GOMAXPROCS=1") },
			})
			load := cluster.StartLoad(verify.Options{KeyCount: 2 * partitionCount})
			load.WaitForProgress()
			outlier := cluster.ListNodes()[0]
			switch reason {
			case "cpu":
				defer stealTime(t, outlier)()
			case "disk":
				outlier.Disk.SetSyncDelay(60 * time.Millisecond)
			case "network":
				cluster.DropRandomPackets(20, outlier)
			}
			startTime := time.Now()
			admin := cluster.NewClient().GetAdmin()
			cluster.WaitUntil(2*harness.RecoveryTimeout, "the outlier has no primary", func() error {
				response, err := admin.ListNodes(t.Context(), &keelsonv1.ListNodesRequest{})
				if err != nil {
					return err
				}
				if node := response.Nodes[0]; node.PrimaryCount > 0 || node.PrimaryWeight > 0 {
					return fmt.Errorf("the nodes are %v", response.Nodes)
				}
				return nil
			})
			t.Logf("the primaries left in %v", time.Since(startTime))
			page, err := cluster.FindManagerLeader().FetchPage("/metrics")
			testutil.RequireNoError(t, err)
			expected := fmt.Sprintf("keelson_outlier_primary_weight{node=%q,reason=%q} 0\n", outlier.Name, reason)
			if !strings.Contains(page, expected) {
				t.Errorf("the metrics lack %q; the outliers are %v", expected, cluster.GetStatus().Outliers)
			}
			load.Check()
		})
	}
}
