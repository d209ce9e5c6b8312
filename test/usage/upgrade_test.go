package usage_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestRollingUpgrade(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	load := cluster.StartLoad(verify.Options{})

	// The restart command only requests the restart, like "systemctl restart --no-block".
	requestDirectory := t.TempDir()
	t.Setenv("REQUEST_DIRECTORY", requestDirectory)
	finished := make(chan error, 1)
	go func() {
		_, err := cluster.RunCommand(t.Context(), "node", "upgrade", "--yes", "--restart-command", `touch "$REQUEST_DIRECTORY/$NODE_NAME"`)
		finished <- err
	}()
	var restartedNames []string
	waitUntil(t, "the upgrade has finished", func() bool {
		requests, err := os.ReadDir(requestDirectory)
		requireEqual(t, err, nil)
		if len(requests) > 0 {
			node := cluster.FindProcess(requests[0].Name())
			cluster.Terminate(node)
			if pending, _ := os.ReadDir(requestDirectory); len(pending) > 1 {
				t.Fatalf("the next batch started while %s was down: %v", node.Name, pending)
			}
			requireEqual(t, os.Remove(filepath.Join(requestDirectory, node.Name)), nil)
			cluster.StartProcesses(node)
			restartedNames = append(restartedNames, node.Name)
		}
		return len(finished) > 0
	})
	requireEqual(t, <-finished, nil)
	slices.Sort(restartedNames)
	requireEqual(t, strings.Join(restartedNames, " "), "node-0 node-1 node-2 node-3 node-4")
	requireEqual(t, cluster.GetStatus().NodesDraining, 0)
	requireEqual(t, cluster.GetStatus().CopiesTotal, 0)
	summary := verify.Summarize(load.ListOperations(0))
	t.Log(summary)
	requireEqual(t, summary.ErrorCount, 0)
	load.Check()

	_, err := cluster.RunCommand(t.Context(), "node", "upgrade", "--yes", "--restart-command", "echo no such unit; exit 5")
	if err == nil {
		t.Fatal("the upgrade succeeded although its restart command failed")
	}
	requireContains(t, err.Error(), "no such unit", "may still be drained")
	requireEqual(t, cluster.GetStatus().NodesDraining, 1)
}
