package backup_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// startRecoveryCluster returns a cluster whose table "default" has one partition, and a secondary of that.
func startRecoveryCluster(t *testing.T) (_ *cluster, survivor *harness.Process) {
	c := startCluster(t, 1, 3, "--memory", "64MiB")
	c.requireSuccess("table", "drop", "default", "--yes")
	c.requireSuccess("table", "create", "default", "--partitions", "1")
	c.client = c.newTableClient("default")
	c.WaitUntilHealthy()
	return c, harness.Exclude(c.ListNodes(), c.FindPrimary(0))[0]
}

// recoverFromSurvivor loses the entries that were committed while survivor was stopped.
func (c *cluster) recoverFromSurvivor(survivor *harness.Process) {
	c.Kill(harness.Exclude(c.ListNodes(), survivor)...)
	c.StartProcesses(survivor)
	c.WaitUntil(timeout, "the partition is recovered", func() error {
		_, err := c.runCommand("partition", "force-recover", "0", "--yes")
		return err
	})
	c.StartProcesses(harness.Exclude(c.ListNodes(), survivor)...)
}

// undoOnAllDisks runs action, and then puts every server back to its earlier state.
func (c *cluster) undoOnAllDisks(action func()) {
	snapshots := c.swapAllDisks(nil)
	action()
	c.swapAllDisks(snapshots)
}

// synchronizeVoter returns once voter has every acknowledged write. It is a secondary before and afterwards.
func (c *cluster) synchronizeVoter(voter *harness.Process) {
	primary := c.FindPrimary(0)
	c.requireSuccess("partition", "move-primary", "0", voter.Name)
	c.requireSuccess("partition", "move-primary", "0", primary.Name)
}

func TestOneFullBackupContinuesAfterForcedRecoveryHasLostToken(t *testing.T) {
	t.Parallel()
	c, survivor := startRecoveryCluster(t)
	store, items := openDirectory(t), make(itemSet, 50)
	items.changeItems(t, c.client, 1, 64)
	c.synchronizeVoter(survivor)
	c.Kill(survivor)
	make(itemSet, 50).changeItems(t, c.client, 2, 64)
	c.createBackup(store.url)
	c.recoverFromSurvivor(survivor)
	c.requireFailure("which this table did not create", "backup", "create", store.url)
	c.createBackup(store.url, "--full")
	c.requireRestoredItems(store.url, "restored", items, "--replicas", "1")
}

func TestRecoveredCopyDoesNotTakeOverURL(t *testing.T) {
	t.Parallel()
	c, survivor := startRecoveryCluster(t)
	store := openDirectory(t)
	c.createBackup(store.url)
	c.synchronizeVoter(survivor)
	c.Kill(survivor)
	snapshot := c.SnapshotData(survivor)
	c.createBackup(store.url)
	c.Kill(c.ListProcesses()...)
	manager, lost := c.ListManagers()[0], harness.Exclude(c.ListNodes(), survivor)
	c.WipeData(manager)
	c.RollBackData(survivor, snapshot)
	c.StartProcesses(manager, survivor)
	c.WaitUntil(timeout, "the copy is recovered", func() error {
		_, err := c.runCommand("cluster", "recover", "--lost", lost[0].Name+","+lost[1].Name, "--yes")
		return err
	})
	c.requireFailure("which this table did not create", "backup", "create", store.url)
}

func TestBackupAcrossForcedRecoveryHasNoAbandonedRow(t *testing.T) {
	t.Parallel()
	c, survivor := startRecoveryCluster(t)
	server, items := startS3Mock(t), make(itemSet, 100)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 16<<10)
	var isUploading atomic.Bool
	mayContinue := make(chan struct{})
	server.onLargeUpload = func() {
		isUploading.Store(true)
		select {
		case <-mayContinue:
		case <-t.Context().Done():
		}
	}
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/manifests/") {
			return accessDenied
		}
		return s3Error{}
	})
	// The job's log hold commits only once the survivor has it.
	other := harness.Exclude(c.ListNodes(), survivor, c.FindPrimary(0))
	c.Kill(other...)
	c.requireSuccess("backup", "create", url, "--wait=false")
	testutil.WaitUntil(t, timeout, "the first chunk is being uploaded", isUploading.Load)
	c.StartProcesses(other...)
	c.WaitUntilHealthy()
	c.Kill(survivor)
	make(itemSet, 100).changeItems(t, c.client, 2, 0)
	close(mayContinue)
	c.waitForJob("default", "has uploaded the chunks", func(job *keelsonv1.BackupJob) bool { return strings.Contains(job.Error, "manifests") })
	c.recoverFromSurvivor(survivor)
	// The new history passes the log index of the chunks.
	runConcurrently(t, 100, func(index int) error { return c.client.Delete(t.Context(), fmt.Sprint("other-", index), "") })
	server.clearHook()
	c.createBackup(url)
	c.requireRestoredItems(url, "restored", items, "--replicas", "1")
}

func TestRestoreIsNotResumedFromOtherBackupWithItsID(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 200)
	items.changeItems(t, c.client, 1, 1024)
	var firstID string
	c.undoOnAllDisks(func() { firstID = c.createBackup(server.makeURL("first")).BackupID })
	make(itemSet, 200).changeItems(t, c.newTableClient("default"), 1, 1024)
	testutil.RequireEqual(t, c.createBackup(server.makeURL("second")).BackupID, firstID)

	server.refuseRequests(http.MethodGet, server.findLargestKey("first/tables/"))
	c.requireSuccess("backup", "restore", server.makeURL("first"), "--table", "restored", "--wait=false")
	c.waitForJob("restored", "has filled a partition", func(job *keelsonv1.BackupJob) bool { return job.Progress > 0 })
	c.requireSuccess("backup", "cancel", "--table", "restored")
	c.requireFailure("differs from the backup", "backup", "restore", server.makeURL("second"), "--table", "restored")
	server.clearHook()
	c.requireRestoredItems(server.makeURL("first"), "restored", items)
}

func TestLostScheduleIsReported(t *testing.T) {
	t.Parallel()
	c, _ := startRecoveryCluster(t)
	store := openDirectory(t)
	c.requireSuccess("backup", "schedule", store.url)
	c.waitForJob("default", "succeeds", hasSucceeded)
	c.Kill(c.ListNodes()...)
	for _, node := range c.ListNodes() {
		c.WipeData(node)
	}
	c.StartProcesses(c.ListNodes()...)
	c.WaitUntil(timeout, "the partition is recovered", func() error {
		_, err := c.runCommand("partition", "force-recover", "0", "--allow-empty", "--yes")
		return err
	})
	waitForWarning := func(isExpected bool) {
		testutil.WaitUntil(t, harness.RecoveryTimeout, fmt.Sprint("the presence of the warning is ", isExpected), func() bool {
			return strings.Contains(c.GetStatus().String(), "has lost its backup schedule") == isExpected
		})
	}
	waitForWarning(true)
	c.createBackup(store.url, "--full")
	c.requireSuccess("backup", "schedule", store.url)
	c.waitForJob("default", "succeeds", hasSucceeded)
	waitForWarning(false)
}
