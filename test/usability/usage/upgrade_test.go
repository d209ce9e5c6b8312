package usage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

// checkRollingUpgrade runs "keelson node upgrade" with flags under load. Every node must restart once without a client
// error, the first batch must have batchSize nodes that are down together, and no batch may have more.
func checkRollingUpgrade(t *testing.T, cluster *harness.Cluster, batchSize int, flags ...string) {
	load := cluster.StartLoad(verify.Options{})

	// The restart command only requests the restart, like "systemctl restart --no-block".
	requestDirectory := t.TempDir()
	t.Setenv("REQUEST_DIRECTORY", requestDirectory)
	listRequests := func() (nodes []*harness.Process) {
		requests, err := os.ReadDir(requestDirectory)
		testutil.RequireEqual(t, err, nil)
		for _, request := range requests {
			nodes = append(nodes, cluster.FindProcess(request.Name()))
		}
		return nodes
	}
	finished := make(chan error, 1)
	go func() {
		arguments := []string{"node", "upgrade", "--yes", "--restart-command", `touch "$REQUEST_DIRECTORY/$NODE_NAME"`}
		_, err := cluster.RunCommand(t.Context(), append(arguments, flags...)...)
		finished <- err
	}()
	testutil.WaitUntil(t, waitTimeout, "the first batch is complete", func() bool { return len(listRequests()) >= batchSize || len(finished) > 0 })
	restartCounts := map[*harness.Process]int{}
	testutil.WaitUntil(t, waitTimeout, "the upgrade has finished", func() bool {
		if batch := listRequests(); len(batch) > 0 {
			for _, node := range batch {
				cluster.Terminate(node)
			}
			if pending := listRequests(); len(pending) > batchSize {
				t.Fatalf("the next batch started while %v were down: %v", batch, pending)
			}
			for _, node := range batch {
				testutil.RequireEqual(t, os.Remove(filepath.Join(requestDirectory, node.Name)), nil)
				restartCounts[node]++
			}
			cluster.StartProcesses(batch...)
		}
		return len(finished) > 0
	})
	testutil.RequireEqual(t, <-finished, nil)
	for _, node := range cluster.ListNodes() {
		testutil.RequireEqual(t, restartCounts[node], 1)
	}
	testutil.RequireEqual(t, cluster.GetStatus().NodesDraining, 0)
	testutil.RequireEqual(t, cluster.GetStatus().CopiesTotal, 0)
	summary := verify.Summarize(load.ListOperations(0))
	t.Log(summary)
	testutil.RequireEqual(t, summary.ErrorCount, 0)
	load.Check()
}

func TestRollingUpgradeRestartsRackAsOneBatch(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 6, RackCount: 3}})
	checkRollingUpgrade(t, cluster, 2, "--batch-percent", "34")
}

func TestRollingUpgrade(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	checkRollingUpgrade(t, cluster, 1)

	_, err := cluster.RunCommand(t.Context(), "node", "upgrade", "--yes", "--restart-command", "echo no such unit; exit 5")
	if err == nil {
		t.Fatal("the upgrade succeeded although its restart command failed")
	}
	requireContains(t, err.Error(), "no such unit", "may still be drained")
	testutil.RequireEqual(t, cluster.GetStatus().NodesDraining, 1)
}
