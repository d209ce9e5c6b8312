package backup_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func startReleasedCluster(t *testing.T) *cluster {
	releasedBinary := harness.GetReleasedBinary(t)
	c := &cluster{t: t, Cluster: harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: partitionCount},
		Configure: func(spec *devcluster.Spec) { spec.Binary = releasedBinary },
	})}
	c.client = c.newTableClient("default")
	return c
}

// installBinary restarts each server in turn, and runs action after each.
func (c *cluster) installBinary(binary string, action func(*harness.Process)) {
	for _, process := range slices.Concat(c.ListManagers(), c.ListNodes()) {
		process.InstallBinary(binary)
		c.Restart(process)
		c.WaitUntilHealthy()
		action(process)
	}
}

// Coordinators of both releases alternate, at a URL that also has an earlier table with the name.
func TestChainContinuesAcrossUpgradeAndRollback(t *testing.T) {
	t.Parallel()
	c, store, items := startReleasedCluster(t), openDirectory(t), make(itemSet, 1000)
	droppedID := c.createBackup(store.url).BackupID
	c.dropDefaultTable()
	c.requireSuccess("backup", "restore", store.url)
	c.client = c.newTableClient("default")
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
	}
	alternateCoordinators := func(process *harness.Process) {
		if index := slices.Index(c.ListNodes(), process); index >= 0 {
			for _, coordinator := range []*harness.Process{process, c.ListNodes()[(index+1)%3]} {
				c.requireSuccess("partition", "move-primary", "0", coordinator.Name)
				continueBackups()
			}
		}
	}
	c.installBinary(harness.GetBinary(), alternateCoordinators)
	c.requireFailure("finalize-upgrade", "backup", "create", store.url, "--verify")
	c.installBinary(harness.GetReleasedBinary(t), alternateCoordinators)
	c.requireRestoredItems(store.url, "restored-by-release", items)
	c.installBinary(harness.GetBinary(), func(*harness.Process) {})
	testutil.RequireValue(t, "the claims at cluster version 4", len(store.listObjects(t, "claims/")), 0)
	c.requireSuccess("cluster", "finalize-upgrade", "--yes")
	c.WaitUntil(timeout, "a job stores a claim", func() error {
		if continueBackups(); len(store.listObjects(t, "claims/")) == 0 {
			return fmt.Errorf("%d backups have stored none", len(itemsByBackupID))
		}
		return nil
	})
	for backupID, expected := range itemsByBackupID {
		c.requireRestoredItems(store.url, backupID, expected, "--backup", backupID, "--replicas", "1")
	}
	testutil.RequireValue(t, "the pins of complete restores", len(store.listObjects(t, "pins/")), 0)
	c.runShortRetention(store.url)
	c.createBackup(store.url, "--keep", "1s")
	c.requireFailure("has no backup", "backup", "verify", store.url, "--backup", droppedID)
}

func TestScheduleRunsDuringRollingUpgrade(t *testing.T) {
	t.Parallel()
	c, store := startReleasedCluster(t), openDirectory(t)
	c.requireSuccess("backup", "schedule", store.url, "--every", "1s", "--keep", "2s")
	var lastNumber uint64
	waitForTwoJobs := func(*harness.Process) {
		expectedNumber := uint64(0)
		testutil.WaitUntil(t, timeout, "two further jobs succeed", func() bool {
			for _, job := range c.getBackupStatus().Jobs {
				if job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED {
					t.Fatalf("job {%v} has failed", job)
				} else if hasSucceeded(job) {
					lastNumber = job.Number
				}
			}
			expectedNumber = cmp.Or(expectedNumber, lastNumber+2)
			return lastNumber >= expectedNumber
		})
	}
	c.installBinary(harness.GetBinary(), waitForTwoJobs)
	c.requireSuccess("cluster", "finalize-upgrade", "--yes")
	waitForTwoJobs(nil)
}

func TestCopyAtClusterVersion4DoesNotContinue(t *testing.T) {
	t.Parallel()
	c, sharedURL, ownURL := startReleasedCluster(t), openDirectory(t).url, openDirectory(t).url
	c.createBackup(sharedURL)
	c.installBinary(harness.GetBinary(), func(*harness.Process) {})
	c.undoOnAllDisks(func() { c.createBackup(sharedURL) })
	c.createBackup(ownURL)
	c.requireFailure("which this table did not create", "backup", "create", sharedURL)
	c.createBackup(sharedURL, "--full")
	c.createBackup(sharedURL)
}

func TestClusterAtVersion4RefusesBackupOfNewestVersion(t *testing.T) {
	t.Parallel()
	url, c, released := openDirectory(t).url, startCluster(t, 1, 3), startReleasedCluster(t)
	c.createBackup(url)
	released.requireFailure(fmt.Sprint("needs cluster version ", id.NewestClusterVersion), "backup", "restore", url, "--table", "restored")
}

// Release 0.5.0 writes the backups. Its manager first gets the leaves as indexes.
func TestBackupsOfVersion5RestoreDuringUpgrade(t *testing.T) {
	t.Parallel()
	releasedBinary, url, items := harness.GetBinaryOfVersion(t, 5), openDirectory(t).url, make(itemSet, 50)
	c := &cluster{t: t, Cluster: harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 2},
		Configure: func(spec *devcluster.Spec) { spec.Binary = releasedBinary },
	})}
	c.client = c.newTableClient("default")
	c.requireSuccess("table", "create", "orders", "--partitions", "1", "--business-key-scope", strings.Repeat("s", 970))
	items.changeItems(t, c.client, 1, 64)
	c.requireSuccess("partition", "split", "1")
	splitID, ordersID := c.createBackup(url).BackupID, c.createBackup(url, "--table", "orders").BackupID
	upgradeServers := func(processes []*harness.Process) {
		for _, process := range processes {
			process.InstallBinary(harness.GetBinary())
			c.Restart(process)
			c.WaitUntilHealthy()
		}
	}
	upgradeServers(c.ListNodes())
	c.requireRestoredItems(url, "first", items, "--backup", splitID)
	upgradeServers(c.ListManagers())
	c.requireRestoredItems(url, "second", items, "--backup", splitID)
	c.requireSuccess("backup", "restore", url, "--table", "orders-copy", "--backup", ordersID)
}
