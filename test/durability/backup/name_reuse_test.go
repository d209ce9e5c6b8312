package backup_test

import (
	"errors"
	"testing"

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

func TestRestoredTableTakesItsNameOverWithOneFullBackup(t *testing.T) {
	t.Parallel()
	url, c, items := openDirectory(t).url, startCluster(t, 1, 3), make(itemSet, 20)
	backupID := c.createBackup(url).BackupID
	for range 2 {
		c.dropDefaultTable()
		c.requireSuccess("backup", "restore", url, "--backup", backupID, "--replicas", "1")
		c.requireFailure("another table with this name", "backup", "create", url)
		c.createBackup(url, "--full")
		items.changeItems(t, c.newTableClient("default"), 1, 64)
		c.createBackup(url)
	}
	c.requireRestoredItems(url, "restored", items)
}

func TestBackupsContinueBesideMorePredecessorsThanClaimLists(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	summary, opened := readSummary(t, url, c.createBackup(url).BackupID), openRepository(t, url)
	for table := range id.Table(260) {
		summary.Backup.Id = repository.BackupID{Table: 1 + table, Sequence: 1}.String()
		_, err := opened.GetManifestDirectory(1+table).WriteMessage(t.Context(), 1, summary)
		testutil.RequireNoError(t, errors.Join(err, opened.WriteSummary(t.Context(), summary)))
	}
	c.recreateDefaultTable()
	c.createBackup(url, "--full")
	c.requireSuccess("backup", "verify", url, "--backup", c.createBackup(url).BackupID)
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
		c.createBackup(url, "--full")
		c.runShortRetention(url)
		c.createBackup(url)
	})
	c.requireFailure("another table with this name", "backup", "create", url)
}
