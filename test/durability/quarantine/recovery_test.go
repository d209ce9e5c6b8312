package quarantine

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// abandonQuorum recovers the partition from a voter that lacks the item "lost", and writes "new".
func (f *fixture) abandonQuorum() (abandoned []*harness.Process, survivor *harness.Process) {
	f.t.Helper()
	abandoned, survivor = f.voters[:2], f.voters[2]
	f.Terminate(survivor)
	f.putItem("lost")
	f.Kill(abandoned...)
	f.StartProcesses(survivor)
	f.recoverFrom(survivor)
	f.putItem("new")
	return abandoned, survivor
}

func TestForcedRecoveryDeletesNoCopyAndCanBeUndone(t *testing.T) {
	f := startFixture(t, 3)
	abandoned, survivor := f.abandonQuorum()
	f.StartProcesses(abandoned...)
	status := f.WaitForStatus(stepTimeout, "the repair is blocked or complete", func(status *keelsonv1.GetStatusResponse) bool {
		return isFullyReplicated(status) || slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "block a repair: 2") })
	})
	if status.QuarantinedCount != 2 {
		t.Fatalf("the abandoned replicas, which hold the only copies of an acknowledged write, were overwritten; the status is {%v}", status)
	}
	f.requireItems("new")

	f.Restart(abandoned...)
	entryIDs := f.waitForQuarantine("replica", abandoned...)
	if output := f.runCommand("quarantine", "list"); !strings.Contains(output, entryIDs[0]) || !strings.Contains(output, "default/0") {
		t.Errorf("the list is %q, expected %s of partition default/0", output, entryIDs[0])
	}
	f.runCommand("partition", "force-recover", "0", "--source", entryIDs[0], "--yes")
	f.waitForPrimary(abandoned[0])
	f.requireItems("lost")

	for _, entryID := range f.waitForQuarantine("replica", abandoned[1], survivor) {
		f.runCommand("quarantine", "delete", entryID, "--yes")
		if output := f.runCommand("quarantine", "list"); strings.Contains(output, entryID) {
			t.Errorf("the list is %q after the deletion of %s", output, entryID)
		}
	}
	f.WaitForStatus(stepTimeout, "the partition is repaired", func(status *keelsonv1.GetStatusResponse) bool {
		return isFullyReplicated(status) && status.QuarantinedCount == 0
	})
	f.requireItems("lost")
}

func TestForcedRecoveryEndsSubscriptionWithGap(t *testing.T) {
	f := startFixture(t, 3)
	f.runCommand("subscription", "create", "search")
	f.abandonQuorum()
	f.requireRefusal("has lost changes: a forced recovery", "subscription", "tail", "search")
}

func TestQuarantineOutlastsRepairAndEndsWithItsDisk(t *testing.T) {
	f := startFixture(t, 5)
	abandoned, _ := f.abandonQuorum()
	f.WaitForStatus(stepTimeout, "the partition is repaired", isFullyReplicated)
	f.StartProcesses(abandoned...)
	entryIDs := f.waitForQuarantine("replica", abandoned...)

	f.requireRefusal("--yes", "quarantine", "delete", entryIDs[0])
	f.requireRefusal("quarantine list", "quarantine", "delete", "node-0:replica-0", "--yes")
	f.requireRefusal("quarantine list", "partition", "force-recover", "0", "--source", "nothing", "--yes")
	f.Restart(f.ListManagers()...)
	f.waitForQuarantine("replica", abandoned...)

	f.Kill(abandoned[0])
	f.WipeData(abandoned[0])
	f.StartProcesses(abandoned[0])
	f.waitForQuarantine("replica", abandoned[1])
	f.requireItems("new")
	f.runCommand("table", "drop", "default", "--yes")
	f.waitForQuarantine("replica")
}

func TestForcedRecoveryFromQuarantinedStore(t *testing.T) {
	f := startFixture(t, 3)
	source, others := f.voters[0], f.voters[1:]
	// Without one of the others, the write has to reach the source.
	f.Terminate(others[0])
	f.putItem("kept")
	f.Terminate(source)
	snapshot := f.SnapshotData(source)
	f.StartProcesses(source)
	f.putItem("lost")
	f.Terminate(source)
	f.Kill(others...)
	f.RollBackData(source, snapshot)
	for _, other := range others {
		f.WipeData(other)
	}
	f.StartProcesses(f.voters...)

	storeID := f.waitForQuarantine("store", source)[0]
	f.WaitUntil(stepTimeout, "a recovery without a source names the store", func() error {
		_, err := f.tryCommand("partition", "force-recover", "0", "--yes")
		if err == nil {
			t.Fatal("the partition was recovered without a surviving replica")
		}
		if strings.Contains(err.Error(), storeID) {
			return nil
		}
		return err
	})
	f.runCommand("partition", "force-recover", "0", "--source", storeID, "--yes")
	f.requireItems("kept")
	f.WaitForStatus(stepTimeout, "the partition is repaired", isFullyReplicated)

	f.waitForQuarantine("store", source)
	f.runCommand("quarantine", "delete", storeID, "--yes")
	f.waitForQuarantine("store")
	f.requireItems("kept")
}

// The WAL of the store is intact, and its last index says nothing about what a recovery can read.
func TestStoreThatCannotBeOpenedHasUnknownLastIndex(t *testing.T) {
	f := startFixture(t, 3)
	source := f.voters[0]
	f.putItem("first")
	f.Kill(f.voters...)
	stores, err := filepath.Glob(filepath.Join(source.BackingDirectory, "store-*"))
	testutil.RequireNoError(t, err)
	runsPath := filepath.Join(stores[0], "runs")
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(runsPath), os.WriteFile(runsPath, nil, 0o600)))
	// Without its identity, the directory sets the store aside.
	for _, path := range source.ListDataFiles("identity*.json") {
		testutil.RequireNoError(t, os.Remove(path))
	}
	f.StartProcesses(source)
	f.waitForQuarantine("store", source)
	if list := f.runCommand("quarantine", "list"); !strings.Contains(list, " unknown ") {
		t.Fatalf("the list is %q, expected the last index \"unknown\"", list)
	}
}
