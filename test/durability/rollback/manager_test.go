package rollback

import (
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// Every process restarts, so no node holds a high-water mark, and the only member with the table answers late.
func TestRollbackOfManagerMemberLosesNoTable(t *testing.T) {
	const pauseDuration = 1500 * time.Millisecond
	f := startFixture(t, harness.Options{})
	members := f.ListManagers()
	holder, rolledBack, lagging := members[0], members[1], members[2]
	f.Kill(rolledBack, lagging)
	snapshot := f.SnapshotData(rolledBack)
	f.StartProcesses(rolledBack)
	if _, err := f.RunCommand(t.Context(), "table", "create", "late", "--partitions", "1", "--timeout", "90s"); err != nil {
		t.Fatal(err)
	}
	f.Reboot(f.ListProcesses()...)
	f.RollBackBlocks(rolledBack, snapshot)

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
