package rebuild_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestEmptiedFirstMachinesFormNoCluster(t *testing.T) {
	const itemCount = 40
	f := startCluster(t, devcluster.Shape{NodeCount: 3, PartitionCount: 4})
	first := f.ListNodes()
	f.writeItems(f.connectTo(first), "item", itemCount)
	later := f.AddProcesses(devcluster.RoleNode, 4)
	f.WaitUntilHealthy()
	for _, node := range first {
		_, err := f.RunCommand(f.newContext(), "node", "drain", node.Name, "--timeout", timeout.String())
		testutil.RequireNoError(t, err)
	}
	clusterID := f.GetStatus().ClusterId

	f.Pause(later...)
	f.eraseProcesses(slices.Concat(f.ListManagers(), first)...)
	f.StartProcesses(slices.Concat(f.ListManagers(), first)...)
	f.waitForStatus("the members answer", func(status *keelsonv1.GetStatusResponse) bool {
		return status.InitRequired || status.PartitionCount > 0
	})
	f.requireUnavailable(f.connectTo(first), "item0")
	if status := f.GetStatus(); status.ClusterId != "" || !strings.Contains(strings.Join(status.Warnings, " "), "cluster init") {
		t.Fatalf("the status is {%v}, expected no cluster", status)
	}

	f.Resume(later...)
	f.waitForStatus("the status asks for a rebuild", (*keelsonv1.GetStatusResponse).GetRebuildRequired)
	_, err := f.RunCommand(f.newContext(), "cluster", "init", "--endpoints", first[0].Address, "--timeout", timeout.String())
	if err == nil || !strings.Contains(err.Error(), "belongs to an existing cluster") {
		t.Fatalf("cluster init returned %v, expected a refusal", err)
	}
	f.startRebuild(later)
	// The emptied nodes answer, but not with the stores that the list names.
	f.waitForStatus("the rebuild tells emptied nodes from silent ones", func(status *keelsonv1.GetStatusResponse) bool {
		return len(status.Warnings) == 1 && strings.Contains(status.Warnings[0], "another disk now: "+strings.Join(listNames(first), ", "))
	})
	f.continueWithout(later, first)
	f.requireItems(f.connectTo(first), "item", itemCount)
	testutil.RequireValue(t, "the cluster ID", f.GetStatus().ClusterId, clusterID)
}

func TestInitCreatesOneCluster(t *testing.T) {
	f := startCluster(t, devcluster.Shape{NodeCount: 3, PartitionCount: 1})
	runInit := func() string {
		output, err := f.RunCommand(f.newContext(), "cluster", "init", "--timeout", timeout.String())
		testutil.RequireNoError(t, err)
		return output
	}
	f.eraseProcesses(f.ListProcesses()...)
	absent := f.ListManagers()[2]
	f.StartProcesses(harness.Exclude(f.ListProcesses(), absent)...)
	f.WaitUntil(timeout, "cluster init names the absent member", func() error {
		_, err := f.RunCommand(f.newContext(), "cluster", "init", "--timeout", "4s")
		if err == nil {
			t.Fatal("cluster init succeeded without a member")
		}
		if strings.Contains(err.Error(), absent.Address+" is unreachable") {
			return nil
		}
		return err
	})

	f.StartProcesses(absent)
	firstOutput := runInit()
	f.WaitUntilHealthy()
	f.writeItems(f.NewClient(), "item", 1)
	testutil.RequireValue(t, "the output of a repeated cluster init", runInit(), firstOutput)
	f.requireItems(f.NewClient(), "item", 1)
}

func TestNoShippedFileRunsInit(t *testing.T) {
	for _, pattern := range []string{"Dockerfile", "kubernetes/*", "systemd/*"} {
		paths, err := filepath.Glob(filepath.Join("../../../deploy", pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("the pattern %q matches %q, with the error %v", pattern, paths, err)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			for line := range strings.Lines(string(content)) {
				code, _, _ := strings.Cut(line, "#")
				if slices.Contains(strings.FieldsFunc(code, func(r rune) bool { return r < 'a' || r > 'z' }), "init") {
					t.Errorf("%s has the line %q", path, line)
				}
			}
		}
	}
}
