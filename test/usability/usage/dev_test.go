package usage_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// isRunning treats a zombie as exited, because a container's init process may never reap it.
func isRunning(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return syscall.Kill(pid, 0) == nil && !strings.Contains(string(status), "(zombie)")
}

func (c *devCluster) listRunningPIDs() (pids []int) {
	for _, processes := range c.processes {
		for _, process := range processes {
			if isRunning(process.PID) {
				pids = append(pids, process.PID)
			}
		}
	}
	return pids
}

func TestDevClusterLifecycle(t *testing.T) {
	binary, directory := harness.GetBinary(), filepath.Join(t.TempDir(), "with space")
	cluster := startDevCluster(t, binary, directory, "--nodes", "3", "--partitions", "8", "--workers", "1")
	testutil.RequireEqual(t, len(cluster.listRunningPIDs()), 3+3+1)
	cluster.getOutput(t, "put", "shipment-1", "status", "loaded")
	runProgram(t, "", nil, binary, "dev", "--data-dir", directory).requireFailure(t, 1, "in use by another cluster")

	faultTarget := cluster.processes[devcluster.RoleNode][0]
	testutil.RequireEqual(t, syscall.Kill(faultTarget.PID, syscall.SIGKILL), nil)
	testutil.WaitUntil(t, waitTimeout, "keelson dev reports the exit", func() bool { return strings.Contains(readFile(t, cluster.logPath), "node-0 exited") })
	testutil.RequireEqual(t, cluster.getOutput(t, "get", "shipment-1", "status"), "loaded")
	restarted := startProcess(t, t.TempDir(), faultTarget.Argv...)
	testutil.RequireEqual(t, cluster.getOutput(t, "get", "shipment-1", "status", "--endpoints", faultTarget.Address), "loaded")
	testutil.RequireEqual(t, restarted.stopWithSignal(syscall.SIGTERM), 0)

	testutil.RequireEqual(t, cluster.stopWithSignal(syscall.SIGINT), 0)
	testutil.RequireEqual(t, len(cluster.listRunningPIDs()), 0)
	if _, err := devcluster.ReadClusterFile(directory); !os.IsNotExist(err) {
		t.Fatalf("reading cluster.json after the stop gives %v, expected a missing file", err)
	}
	runProgram(t, "", nil, binary, "dev", "--data-dir", directory, "--managers", "1").requireFailure(t, 1, "holds a cluster with 3 managers")

	cluster = startDevCluster(t, binary, directory)
	testutil.RequireEqual(t, len(cluster.listRunningPIDs()), 3+3+1)
	testutil.RequireEqual(t, cluster.getOutput(t, "get", "shipment-1", "status"), "loaded")
	cluster.killAndWaitForChildren(t)
}

// A node that quarantines its store executes itself again. The parent-death signal is an attribute of one thread, and the
// new program inherits only the attributes of the thread that called execve.
func TestReexecutedNodeDiesWithDevCluster(t *testing.T) {
	binary, directory := harness.GetBinary(), t.TempDir()
	cluster := startDevCluster(t, binary, directory, "--managers", "1", "--nodes", "3", "--partitions", "1", "--workers", "0")
	// A primary syncs before it answers, and the later write proves that the corrupt record is not a torn tail.
	cluster.getOutput(t, "partition", "move-primary", "0", "node-0")
	for _, value := range []string{"value-to-corrupt", "later-value"} {
		cluster.getOutput(t, "put", "shipment-1", "status", value)
	}
	cluster.killAndWaitForChildren(t)
	node := cluster.processes[devcluster.RoleNode][0]
	segments, _ := filepath.Glob(filepath.Join(node.DataDirectory, "*", "wal", "*.wal"))
	for _, segment := range segments {
		content := strings.ReplaceAll(readFile(t, segment), "value-to-corrupt", "VALUE-TO-CORRUPT")
		testutil.RequireEqual(t, os.WriteFile(segment, []byte(content), 0o600), nil)
	}

	cluster = startDevCluster(t, binary, directory)
	testutil.WaitUntil(t, waitTimeout, node.Name+" runs with a new store", func() bool {
		_, laterLog, _ := strings.Cut(readFile(t, node.LogPath), harness.StoreQuarantineLogText)
		return strings.Contains(laterLog, "node started")
	})
	cluster.killAndWaitForChildren(t)
}

// killAndWaitForChildren sends SIGKILL to keelson dev, and requires that its children exit.
func (c *devCluster) killAndWaitForChildren(t *testing.T) {
	t.Helper()
	defer func() {
		for _, pid := range c.listRunningPIDs() {
			_ = syscall.Kill(pid, syscall.SIGKILL) // The test has already failed.
		}
	}()
	c.stopWithSignal(syscall.SIGKILL)
	testutil.WaitUntil(t, waitTimeout, "the children have died with keelson dev", func() bool { return len(c.listRunningPIDs()) == 0 })
}
