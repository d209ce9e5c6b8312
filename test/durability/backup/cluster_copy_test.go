package backup_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// In these tests the action of undoOnAllDisks is what the original does, and the rest is done by a copy of its disks.

// dropDefaultTable waits for the quorums of a cluster that has just started.
func (c *cluster) dropDefaultTable() {
	c.WaitUntil(timeout, "the table is dropped", func() error {
		_, err := c.runCommand("table", "drop", "default", "--yes")
		return err
	})
}

func (c *cluster) recreateDefaultTable() {
	c.dropDefaultTable()
	c.requireSuccess("table", "create", "default", "--partitions", "1", "--replicas", "1")
}

func TestCopyThatReusesTableNameDeletesNoBackupOfOriginal(t *testing.T) {
	t.Parallel()
	earlierURL, laterURL, c := openDirectory(t).url, openDirectory(t).url, startCluster(t, 1, 3)
	backupIDs := map[string]string{earlierURL: c.createBackup(earlierURL).BackupID}
	c.undoOnAllDisks(func() { backupIDs[laterURL] = c.createBackup(laterURL).BackupID })
	c.recreateDefaultTable()
	for url, backupID := range backupIDs {
		c.requireFailure("another table with this name", "backup", "create", url)
		c.createBackup(url, "--full")
		c.runShortRetention(url)
		c.requireSuccess("backup", "verify", url, "--backup", backupID)
	}
}

func TestCopyDeletesNoBackupOfTableThatOriginalHasCreatedSince(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	var originalID string
	c.undoOnAllDisks(func() {
		c.recreateDefaultTable()
		originalID = c.createBackup(url).BackupID
	})
	c.requireFailure("another table with this name", "backup", "create", url)
	c.createBackup(url, "--full")
	c.runShortRetention(url)
	c.requireSuccess("backup", "verify", url, "--backup", originalID)
}

// addBackupOfLaterTable backs the table up, and stores a summary from another run that has dropped it. It returns that one's ID.
func (c *cluster) addBackupOfLaterTable(url string) string {
	t := c.t
	successor := readSummary(t, url, c.createBackup(url).BackupID)
	droppedID, err := repository.ParseBackupID(successor.Backup.Id)
	testutil.RequireNoError(t, err)
	successor.Backup.Id = repository.BackupID{Table: droppedID.Table ^ 1, Sequence: 1}.String()
	successor.RunId++
	successor.Predecessors = []*wire.BackupPredecessor{{TableId: uint64(droppedID.Table), Sequence: droppedID.Sequence, IsDropped: true}}
	testutil.RequireNoError(t, openRepository(t, url).WriteSummary(t.Context(), successor))
	return successor.Backup.Id
}

func TestFailedReadOfSummaryLetsNoCopyContinue(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	summaryKey := "repository/backups/" + c.addBackupOfLaterTable(url)
	var readCount atomic.Int64
	server.setHook(func(_, key string) s3Error {
		if key == summaryKey && readCount.Add(1) <= 2 {
			return accessDenied
		}
		return s3Error{}
	})
	c.requireFailure("another table with this name", "backup", "create", url)
}

func TestCopyOfDroppedTableDoesNotContinue(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.addBackupOfLaterTable(url)
	c.requireFailure("another table with this name", "backup", "create", url)
	c.createBackup(url, "--full")
	c.createBackup(url)
}

// A restore is the usual step after a disaster, so its table continues. If it is a copy's, the original prevails.
func TestRestoredTableContinuesAfterColdStartUntilItsOriginalDoes(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	snapshots := c.swapAllDisks(nil)
	c.dropDefaultTable()
	c.requireSuccess("backup", "restore", url, "--replicas", "1")
	c.runShortRetention(url)
	snapshots = c.swapAllDisks(snapshots)
	c.createBackup(url)
	c.createBackup(url)
	c.swapAllDisks(snapshots)
	c.requireFailure("another table with this name", "backup", "create", url)
}

// swapAllDisks restarts the cluster, from snapshots unless that is nil, and returns snapshots of the previous contents.
func (c *cluster) swapAllDisks(snapshots map[*harness.Process]string) map[*harness.Process]string {
	c.Kill(c.ListProcesses()...)
	previous := map[*harness.Process]string{}
	for _, process := range c.ListProcesses() {
		previous[process] = c.SnapshotData(process)
	}
	for process, snapshot := range snapshots {
		c.RollBackData(process, snapshot)
	}
	c.StartProcesses(c.ListProcesses()...)
	return previous
}

func TestCopyWithHigherSequenceDoesNotTakeOverURL(t *testing.T) {
	t.Parallel()
	sharedURL, ownURL, c := openDirectory(t).url, openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(sharedURL)
	var originalID string
	c.undoOnAllDisks(func() { originalID = c.createBackup(sharedURL).BackupID })
	c.createBackup(ownURL)
	c.requireFailure(fmt.Sprintf("backup %s, which this table did not create", originalID), "backup", "create", sharedURL)
}

func TestBackupsAndRetentionContinueAfterRestarts(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	c.Kill(c.ListProcesses()...)
	c.StartProcesses(c.ListProcesses()...)
	droppedID := c.createBackup(url).BackupID
	c.WaitUntilHealthy()
	for _, process := range c.ListProcesses() {
		c.Restart(process)
		c.WaitUntilHealthy()
	}
	c.recreateDefaultTable()
	c.runShortRetention(url)
	c.requireFailure("has no backup", "backup", "verify", url, "--backup", droppedID)
}

func openRepository(t *testing.T, url string) *repository.Repository {
	opened, err := repository.Open(t.Context(), &keelsonv1.BackupLocation{Url: url}, false)
	testutil.RequireNoError(t, err)
	return opened
}

func readSummary(t *testing.T, url, backupID string) *wire.BackupSummary {
	parsedID, err := repository.ParseBackupID(backupID)
	testutil.RequireNoError(t, err)
	summary, err := openRepository(t, url).ReadSummary(t.Context(), parsedID)
	testutil.RequireNoError(t, err)
	return summary
}

// addSuccessor stores a copy of a backup's summary under a sequence that is higher by offset, after change has modified it.
func addSuccessor(t *testing.T, url, backupID string, offset uint64, change func(*wire.BackupSummary)) {
	summary := readSummary(t, url, backupID)
	parsedID, err := repository.ParseBackupID(backupID)
	testutil.RequireNoError(t, err)
	parsedID.Sequence += offset
	summary.Backup.Id = parsedID.String()
	change(summary)
	testutil.RequireNoError(t, openRepository(t, url).WriteSummary(t.Context(), summary))
}

// A forced recovery on the other side of a network split has the same run, and a higher configuration number.
func TestAbandonedQuorumDoesNotTakeOverURL(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	addSuccessor(t, url, c.createBackup(url).BackupID, 1, func(summary *wire.BackupSummary) { summary.ConfigurationNumber += 1000 })
	c.requireFailure("which this table did not create", "backup", "create", url)
}

// The job's sequence is 2 above that of its parent. A copy writes a lower or a higher one while it runs.
func TestBackupDoesNotSucceedAfterOneOfCopy(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	for _, offset := range []uint64{1, 3} {
		url := server.makeURL(fmt.Sprint("shared-", offset))
		firstID := c.createBackup(url).BackupID
		c.createBackup(server.makeURL("own"))
		server.refuseRequests(http.MethodPut, fmt.Sprint("shared-", offset, "/tables/"))
		c.requireSuccess("backup", "create", url, "--wait=false")
		c.waitForJob("default", "retries an upload", func(job *keelsonv1.BackupJob) bool { return strings.Contains(job.Error, "AccessDenied") })
		addSuccessor(t, url, firstID, offset, func(summary *wire.BackupSummary) { summary.RunId++ })
		server.clearHook()
		c.waitForJob("default", "fails", func(job *keelsonv1.BackupJob) bool {
			if hasSucceeded(job) {
				t.Fatalf("job {%v} has succeeded beside a copy", job)
			}
			return job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED
		})
	}
}
