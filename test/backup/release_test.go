package backup_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// Each server in turn is upgraded, so that coordinators and primaries of both releases work together.
func TestBackupsOfFormat3AreRestoredAndContinued(t *testing.T) {
	t.Parallel()
	releasedBinary := harness.GetFormat3Binary(t)
	c := &cluster{t: t, Cluster: harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: partitionCount},
		Configure: func(spec *devcluster.Spec) { spec.Binary = releasedBinary },
	})}
	c.client = c.newTableClient("default")
	store, items := openDirectory(t), make(itemSet, 1000)
	items.changeItems(t, c.client, 1, 4096)
	full := c.createBackup(store.url)
	itemsByBackupID := map[string]itemSet{full.BackupID: slices.Clone(items)}
	continueBackups := func() {
		items.changeItems(t, c.client, 90+len(itemsByBackupID), 1024)
		items.changeItems(t, c.client, 190+len(itemsByBackupID), 0)
		incremental := c.createBackup(store.url, "--keep", "1h")
		if incremental.TransferredBytes*20 > full.TransferredBytes {
			t.Fatalf("backup %+v does not continue %+v", incremental, full)
		}
		itemsByBackupID[incremental.BackupID] = slices.Clone(items)
		c.requireRestoredItems(store.url, fmt.Sprint("restored-", len(itemsByBackupID)), items)
	}
	continueBackups()
	for _, process := range slices.Concat(c.ListManagers(), c.ListNodes()) {
		process.InstallBinary(harness.GetBinary())
		c.Restart(process)
		c.WaitUntilHealthy()
		if slices.Contains(c.ListNodes(), process) {
			c.requireSuccess("partition", "move-primary", fmt.Sprint(len(itemsByBackupID)%2), process.Name)
		}
		continueBackups()
	}
	c.requireSuccess("cluster", "finalize-upgrade", "--yes")
	continueBackups()
	for backupID, expected := range itemsByBackupID {
		c.requireSuccess("backup", "verify", store.url, "--backup", backupID)
		c.requireRestoredItems(store.url, backupID, expected, "--backup", backupID)
	}
}
