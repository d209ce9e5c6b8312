package backup_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func startFormat3Cluster(t *testing.T) *cluster {
	releasedBinary := harness.GetFormat3Binary(t)
	c := &cluster{t: t, Cluster: harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: partitionCount},
		Configure: func(spec *devcluster.Spec) { spec.Binary = releasedBinary },
	})}
	c.client = c.newTableClient("default")
	return c
}

// Each server in turn is upgraded, so that coordinators and primaries of both releases work together.
func TestBackupsOfFormat3AreRestoredAndContinued(t *testing.T) {
	t.Parallel()
	c := startFormat3Cluster(t)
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
		testutil.RequireValue(t, "the pins of complete restores", len(store.listObjects(t, "pins/")), 0)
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

// Until the upgrade is finalized, the coordinator that ends a restore may delete only the pin with the table's ID.
func TestRestoreBeforeFinalizationWritesOnlyPinOfFormat3(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startFormat3Cluster(t)
	url := server.makeURL("repository")
	backupID := c.createBackup(url).BackupID
	c.Kill(c.ListProcesses()...)
	for _, process := range c.ListProcesses() {
		process.InstallBinary(harness.GetBinary())
	}
	c.StartProcesses(c.ListProcesses()...)
	c.WaitUntilHealthy()
	var pinKeys sync.Map
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/pins/") {
			pinKeys.Store(key, true)
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "restore", url, "--table", "restored")
	tableID, _, _ := strings.Cut(c.createBackup(url, "--table", "restored").BackupID, "-")
	var writtenKeys []any
	for key := range pinKeys.Range {
		writtenKeys = append(writtenKeys, key)
	}
	testutil.RequireValue(t, "the written pins", fmt.Sprint(writtenKeys), "[repository/pins/"+backupID+"."+tableID+"]")
	testutil.RequireValue(t, "the remaining pins", len(server.listKeys("repository/pins/")), 0)
}

// Release 0.3.0 ignores business_key_scope, which only "orders" has, and misreads rows of version 4 in any table.
func TestFormat3ClusterRefusesBackupOfVersion4(t *testing.T) {
	t.Parallel()
	url, c, released := openDirectory(t).url, startCluster(t, 1, 3), startFormat3Cluster(t)
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	var backupIDs []string
	for _, table := range []string{"orders", "default"} {
		c.createBackup(url, "--table", table)
		backupID := c.createBackup(url, "--table", table).BackupID
		backupIDs = append(backupIDs, backupID)
		c.requireSuccess("backup", "verify", url, "--backup", backupID)
		c.requireSuccess("backup", "restore", url, "--backup", backupID, "--table", backupID)
	}
	requireRefusals := func(expectedText string) {
		for _, backupID := range backupIDs {
			released.requireFailure(expectedText, "backup", "restore", url, "--backup", backupID, "--table", backupID)
		}
	}
	requireRefusals("does not match its manifest")
	for _, node := range released.ListNodes() {
		node.InstallBinary(harness.GetBinary())
		released.Restart(node)
		released.WaitUntilHealthy()
	}
	requireRefusals("needs cluster version 4")
}
