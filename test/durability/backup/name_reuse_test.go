package backup_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestFullBackupTakesURLOverFromEarlierTableOfCopy(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	c.undoOnAllDisks(func() {
		c.recreateDefaultTable()
		c.createBackup(url, "--full")
		c.createBackup(url)
	})
	c.requireFailure("another table with this name", "backup", "create", url)
}

func TestSecondRestoreContinuesAfterColdStart(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	backupID := c.createBackup(url).BackupID
	for range 2 {
		c.swapAllDisks(nil)
		c.dropDefaultTable()
		c.requireSuccess("backup", "restore", url, "--backup", backupID, "--replicas", "1")
		c.createBackup(url)
		c.createBackup(url)
	}
}

func TestBackupsContinueBesideMorePredecessorsThanSummaryLists(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	summary, opened := readSummary(t, url, c.createBackup(url).BackupID), openRepository(t, url)
	summary.RunId++
	for table := range id.Table(260) {
		summary.Backup.Id = repository.BackupID{Table: 1 + table, Sequence: 1}.String()
		testutil.RequireNoError(t, opened.WriteSummary(t.Context(), summary))
	}
	c.createBackup(url, "--full")
	latestID := c.createBackup(url).BackupID

	// A copy of the cluster replaces the table.
	summary.Backup.Id = repository.BackupID{Table: 1000, Sequence: 1}.String()
	summary.Backup.Time = timestamppb.New(readSummary(t, url, latestID).Backup.Time.AsTime().Add(time.Second))
	testutil.RequireNoError(t, opened.WriteSummary(t.Context(), summary))
	c.requireFailure("another table with this name", "backup", "create", url)
}

// The client of a later coordinator can still have the smaller table under the name.
func TestRestoreUnderNameOfSmallerTableSucceeds(t *testing.T) {
	t.Parallel()
	smallURL, largeURL, c := openDirectory(t).url, openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(largeURL)
	c.recreateDefaultTable()
	c.createBackup(smallURL)
	for range 8 {
		for _, url := range []string{largeURL, smallURL} {
			c.dropDefaultTable()
			c.requireSuccess("backup", "restore", url)
		}
	}
}

// Retention has deleted the backups of the restored table, so no summary lists it.
func TestCopyOfRestoredTableDoesNotSupersedeItsSuccessor(t *testing.T) {
	t.Parallel()
	url, archiveURL, c := openDirectory(t).url, openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(archiveURL)
	c.dropDefaultTable()
	c.requireSuccess("backup", "restore", archiveURL)
	c.undoOnAllDisks(func() {
		c.createBackup(url)
		c.recreateDefaultTable()
		c.runShortRetention(url)
		c.createBackup(url)
	})
	c.requireFailure("another table with this name", "backup", "create", url)
}
