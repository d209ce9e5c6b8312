package usage_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// isRunning treats a zombie as exited, because a container's init process may never reap it.
func isRunning(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return syscall.Kill(pid, 0) == nil && !strings.Contains(string(status), "(zombie)")
}

func (c *devCluster) countRunningProcesses() (count int) {
	for _, processes := range c.processes {
		for _, process := range processes {
			if isRunning(process.PID) {
				count++
			}
		}
	}
	return count
}

func TestDevClusterLifecycle(t *testing.T) {
	binary, directory := harness.GetBinary(), filepath.Join(t.TempDir(), "with space")
	cluster := startDevCluster(t, binary, directory, "--nodes", "3", "--partitions", "8", "--workers", "1")
	requireEqual(t, cluster.countRunningProcesses(), 3+3+1)
	cluster.getOutput(t, "put", "shipment-1", "status", "loaded")
	runProgram(t, "", nil, binary, "dev", "--data-dir", directory).requireFailure(t, 1, "in use by another cluster")

	victim := cluster.processes[devcluster.RoleNode][0]
	requireEqual(t, syscall.Kill(victim.PID, syscall.SIGKILL), nil)
	waitUntil(t, "keelson dev reports the exit", func() bool { return strings.Contains(readFile(t, cluster.logPath), "node-0 exited") })
	requireEqual(t, cluster.getOutput(t, "get", "shipment-1", "status"), "loaded")
	restarted := startProcess(t, t.TempDir(), victim.Argv...)
	requireEqual(t, cluster.getOutput(t, "get", "shipment-1", "status", "--endpoints", victim.Address), "loaded")
	requireEqual(t, restarted.stopWithSignal(syscall.SIGTERM), 0)

	requireEqual(t, cluster.stopWithSignal(syscall.SIGINT), 0)
	requireEqual(t, cluster.countRunningProcesses(), 0)
	if _, err := devcluster.ReadClusterFile(directory); !os.IsNotExist(err) {
		t.Fatalf("reading cluster.json after the stop gives %v, expected a missing file", err)
	}
	runProgram(t, "", nil, binary, "dev", "--data-dir", directory, "--managers", "1").requireFailure(t, 1, "holds a cluster with 3 managers")

	cluster = startDevCluster(t, binary, directory)
	requireEqual(t, cluster.countRunningProcesses(), 3+3+1)
	requireEqual(t, cluster.getOutput(t, "get", "shipment-1", "status"), "loaded")
	cluster.stopWithSignal(syscall.SIGKILL)
	waitUntil(t, "the children have died with keelson dev", func() bool { return cluster.countRunningProcesses() == 0 })
}
