package rollback

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// longSilence exceeds the wait after a reboot, and the time that a holder gets to answer.
const longSilence = 25 * time.Second

// runRestoreScript runs script with the snapshot as $1 and the data directory of rolledBack as $2.
func (f *fixture) runRestoreScript(script, snapshot string) {
	f.t.Helper()
	command := exec.CommandContext(f.t.Context(), "sh", "-ec", script, "sh", snapshot, f.rolledBack.BackingDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		f.t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// requireWaitForHolder requires that the partition stays without a primary until the holder starts, and loses no write.
func (f *fixture) requireWaitForHolder() {
	f.t.Helper()
	f.startOthers()
	time.Sleep(longSilence)
	described := f.DescribePartition(0)
	if described.Primary != "" || !strings.Contains(described.Problem, f.rolledBack.Name+" may be an outdated copy") ||
		!strings.Contains(described.Remedy, "Start "+f.holder.Name) {
		f.t.Fatalf("the partition is {%v}, expected a wait for %s because of %s", described, f.holder, f.rolledBack)
	}
	f.StartProcesses(f.holder)
	f.requireAcknowledgedWrites()
	f.waitUntilFullyReplicated()
}

// After a reboot only the files' identity shows the restore, and after an overwrite only the memory mark.
func TestRestoredDirectoryCostsNoWrite(t *testing.T) {
	for name, test := range map[string]struct {
		script  string
		reboots bool
	}{
		"cp":        {`rm -r "$2"; cp -a "$1" "$2"`, true},
		"mv":        {`mv "$2" "$2.old"; cp -a "$1" "$2.new"; mv "$2.new" "$2"`, true},
		"tar":       {`tar -C "$1" -cf "$2.tar" .; rm -r "$2"; mkdir "$2"; tar -C "$2" -xf "$2.tar"`, true},
		"overwrite": {`cp -a "$1/." "$2"`, false},
		// That equals a WAL whose last batches are destroyed.
		"no bounds": {`cp -a "$1/." "$2"; rm "$2"/store-*/wal/synced-bounds`, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, harness.Options{})
			snapshot := f.writeAfterSnapshot()
			f.Kill(f.holder)
			if test.reboots {
				f.RequireFileIdentity()
				f.Reboot(f.rolledBack)
			}
			f.runRestoreScript(test.script, snapshot)
			f.requireWaitForHolder()
		})
	}
}

// Without the bounds, an intact WAL equals one whose oldest segments are deleted.
func TestCleanStopProvesNoWALWithoutBounds(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.Kill(f.lagging)
	f.putItem("acknowledged")
	f.Terminate(f.rolledBack)
	f.Kill(f.holder)
	testutil.RequireNoError(t, os.Remove(f.rolledBack.ListStoreFiles("synced-bounds")[0]))
	f.startOthers()
	f.WaitUntil(stepTimeout, "the failover waits for the holder", func() error {
		if described := f.DescribePartition(0); !strings.Contains(described.Problem, f.rolledBack.Name+" may be an outdated copy") {
			return fmt.Errorf("the partition is {%v}", described)
		}
		return nil
	})
	f.StartProcesses(f.holder)
	testutil.RequireValue(t, "the item count", f.countItems("acknowledged"), 1)
}

func TestBlockRollbackCostsNoWriteWithAssumedRollback(t *testing.T) {
	f := startFixture(t, harness.Options{NodeFlags: []string{"--assume-disk-rollback"}})
	f.rollBackWrites()
	f.Kill(f.holder)
	f.requireWaitForHolder()
}

func TestRemovalOfHolderEndsWaitForRestoredDirectory(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.RollBackData(f.rolledBack, f.writeAfterSnapshot())
	f.Kill(f.holder)
	f.startOthers()
	f.WaitUntil(stepTimeout, "the holder is removed", func() error {
		_, err := f.RunCommand(t.Context(), "node", "remove", f.holder.Name, "--yes", "--force")
		return err
	})
	f.requireWriteWithinPromise()
}

// restartWithoutPrimary stops every server, and returns the time from the start of a bare majority until a write succeeds.
func (f *fixture) restartWithoutPrimary(stopProcesses func(...*harness.Process)) time.Duration {
	f.t.Helper()
	f.putItem("before")
	primary := f.FindPrimary(0)
	stopProcesses(f.ListProcesses()...)
	start := time.Now()
	f.StartProcesses(harness.Exclude(f.ListProcesses(), primary, f.ListManagers()[0])...)
	f.requireWriteWithinPromise()
	return time.Since(start)
}

func (f *fixture) hasFailoverInDoubt() bool {
	return slices.ContainsFunc(f.ListManagers(), func(member *harness.Process) bool {
		return bytes.Contains(member.ReadLog(), []byte("rests on a replica in doubt"))
	})
}

func TestCrashOfAllProcessesLeavesNoDoubt(t *testing.T) {
	f := startFixture(t, harness.Options{})
	if elapsed := f.restartWithoutPrimary(f.Kill); f.hasFailoverInDoubt() {
		t.Fatalf("the failover has waited for the node that is down, and took %v; expected no wait", elapsed)
	}
}

func TestRebootOfAllMachinesWaitsWithinPromise(t *testing.T) {
	f := startFixture(t, harness.Options{})
	if elapsed := f.restartWithoutPrimary(f.Reboot); elapsed < 20*time.Second {
		t.Fatalf("the failover took %v, expected a wait of 20s for the node that is down", elapsed)
	}
}

func TestClusterThatIsRestoredWholeStarts(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.putItem("kept")
	servers := f.ListProcesses()
	f.Kill(servers...)
	var snapshots []string
	for _, server := range servers {
		snapshots = append(snapshots, f.SnapshotData(server))
	}
	f.StartProcesses(servers...)
	f.putItem("undone")
	f.Kill(servers...)
	for index, server := range servers {
		f.RollBackData(server, snapshots[index])
	}
	f.StartProcesses(servers...)
	f.requireWriteWithinPromise()
	if kept, status := f.countItems("kept"), f.waitUntilFullyReplicated(); kept != 1 || status.QuarantinedCount != 0 {
		t.Fatalf("%d items are left and the status is {%v}, expected 1 and no quarantine", kept, status)
	}
}

// The copy of the member's directory lacks a table that only a silent member has.
func TestRestoredManagerDirectoryCostsNoTable(t *testing.T) {
	f := startFixture(t, harness.Options{})
	members := f.ListManagers()
	holder, restored, lagging := members[0], members[1], members[2]
	f.Kill(restored, lagging)
	snapshot := f.SnapshotData(restored)
	f.StartProcesses(restored)
	f.runCommand("table", "create", "late", "--partitions", "1", "--timeout", "90s")
	f.Kill(f.ListProcesses()...)
	f.RollBackData(restored, snapshot)
	f.StartProcesses(harness.Exclude(f.ListProcesses(), holder)...)
	time.Sleep(longSilence)
	if _, err := restored.FetchPage("/readyz"); err == nil || !strings.Contains(err.Error(), holder.Address) {
		t.Fatalf("the readiness of %s is %v, expected a wait for %s", restored, err, holder.Address)
	}
	f.StartProcesses(holder)
	f.WaitUntil(stepTimeout, "the table is listed", func() error {
		listed, err := harness.TryAdmin(f.Cluster, admin.ListTables, &keelsonv1.ListTablesRequest{})
		if !slices.ContainsFunc(listed.GetTables(), func(table *keelsonv1.TableInfo) bool { return table.Name == "late" }) {
			return errors.Join(fmt.Errorf("the tables are {%v}", listed), err)
		}
		return nil
	})
}

// The two restored directories are a quorum, which waits for the lost node until the recovery removes that.
func TestClusterRecoversFromCopiesOfQuorum(t *testing.T) {
	for name, losesManager := range map[string]bool{"with the manager": false, "without the manager": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, harness.Options{})
			f.Kill(f.lagging)
			f.putItem("kept")
			f.Kill(f.ListProcesses()...)
			for _, node := range []*harness.Process{f.holder, f.rolledBack} {
				f.RequireFileIdentity()
				f.RollBackData(node, f.SnapshotData(node))
			}
			for _, member := range f.ListManagers() {
				if losesManager {
					f.WipeData(member)
				}
			}
			f.StartProcesses(harness.Exclude(f.ListProcesses(), f.lagging)...)
			f.runCommand("cluster", "recover", "--lost", f.lagging.Name, "--yes", "--timeout", "60s")
			if count := f.countItems("kept"); count != 1 {
				t.Fatalf("%d items are left, expected 1", count)
			}
		})
	}
}
