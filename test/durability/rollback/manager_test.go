package rollback

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestRollbackOfManagerMemberLosesNoTable(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.requireTableAfterDamage(1500*time.Millisecond, func(member *harness.Process, snapshot string) { f.RollBackBlocks(member, snapshot) })
}

// Without its bounds, the rolled-back WAL equals one whose last batches are destroyed. The pause exceeds the wait after a reboot.
func TestManagerMemberWithoutBoundsAndLastBatchesLosesNoTable(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.requireTableAfterDamage(15*time.Second, func(member *harness.Process, snapshot string) {
		f.RollBackBlocks(member, snapshot)
		testutil.RequireNoError(t, os.Remove(member.ListStoreFiles("synced-bounds")[0]))
	})
}

// requireTableAfterDamage reboots every process, so no node holds a high-water mark. The only member with the table answers late.
func (f *fixture) requireTableAfterDamage(pauseDuration time.Duration, damageMember func(member *harness.Process, snapshot string)) {
	t := f.t
	members := f.ListManagers()
	holder, rolledBack, lagging := members[0], members[1], members[2]
	f.Kill(rolledBack, lagging)
	snapshot := f.SnapshotData(rolledBack)
	f.StartProcesses(rolledBack)
	if _, err := f.RunCommand(t.Context(), "table", "create", "late", "--partitions", "1", "--timeout", "90s"); err != nil {
		t.Fatal(err)
	}
	f.Reboot(f.ListProcesses()...)
	damageMember(rolledBack, snapshot)

	f.StartProcesses(holder)
	f.WaitUntil(stepTimeout, "the holder runs", func() error {
		_, err := holder.FetchPage("/healthz")
		return err
	})
	f.Pause(holder)
	f.StartProcesses(f.ListProcesses()...)
	time.Sleep(pauseDuration)
	f.Resume(holder)

	var tables *keelsonv1.ListTablesResponse
	f.WaitUntil(stepTimeout, "the tables are listed", func() (err error) {
		tables, err = harness.TryAdmin(f.Cluster, admin.ListTables, &keelsonv1.ListTablesRequest{})
		return err
	})
	if !slices.ContainsFunc(tables.Tables, func(table *keelsonv1.TableInfo) bool { return table.Name == "late" }) {
		t.Fatalf("the tables are {%v}, expected also the table \"late\"", tables)
	}
	if status := f.waitUntilFullyReplicated(); status.RebuildRequired {
		t.Fatalf("the status is {%v}, expected no need for a manager rebuild", status)
	}
}
