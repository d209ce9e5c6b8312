//go:build java

package usage_test

import (
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// TestJavaExample needs the packages of docs/guide/java.md. It also compiles every public schema with their protoc.
func TestJavaExample(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 4}})
	command := []string{filepath.Join(repositoryRoot, "examples/java/run.sh")}
	for _, node := range cluster.ListNodes() {
		command = append(command, node.HTTPAddress)
	}
	testutil.RequireEqual(t, runProgram(t, "", nil, command...).requireSuccess(t), `stored loaded
not applied: FAILED_PRECONDITION
status loaded
order-1 total 500
order-1 total 500
order-2 total 1000`)
}
