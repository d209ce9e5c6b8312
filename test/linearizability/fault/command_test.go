package fault_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestVerifyCommandRecordsMergesAndRejects(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3}})
	directory := t.TempDir()
	paths := []string{filepath.Join(directory, "first"), filepath.Join(directory, "second")}
	runVerify := func(arguments ...string) (checker.Report, error) {
		output, err := cluster.RunCommand(t.Context(), append([]string{"verify", "--json", "--pictures", directory}, arguments...)...)
		var report checker.Report
		if parseErr := json.Unmarshal([]byte(output), &report); parseErr != nil {
			t.Fatalf("verify printed %q and returned %v", output, err)
		}
		return report, err
	}
	operationCount := 0
	for _, path := range paths {
		report, err := runVerify("--duration", "1s", "--workflows", "4", "--save", path)
		if err != nil || report.WorkflowCount == 0 || report.DeliveryCount == 0 || report.NumberCount == 0 {
			t.Fatalf("verify returned %v and error %v", &report, err)
		}
		operationCount += report.OperationCount
	}
	if report, err := runVerify(append(paths, "--node-logs", filepath.Join(cluster.Directory, "node-*.log"))...); err != nil || report.OperationCount != operationCount {
		t.Fatalf("the merged check returned %v and error %v, expected %d operations", &report, err, operationCount)
	}

	history, err := checker.Load(paths[0])
	testutil.RequireNoError(t, err)
	final := slices.IndexFunc(history.Operations, func(operation checker.Operation) bool { return operation.Final && len(operation.Items) > 0 })
	history.Operations[final].Items[0].Value = "forged"
	testutil.RequireNoError(t, history.Save(paths[0]))
	if report, err := runVerify(paths[0]); err == nil || !strings.HasPrefix(report.Violations[0].Picture, directory) {
		t.Fatalf("the check of a forged history returned %+v and error %v", report, err)
	}
}
