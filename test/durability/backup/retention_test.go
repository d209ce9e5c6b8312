package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// requireDeletionOnlyByCommand takes the last backup of an earlier owner, which has outlasted the retention of its successor.
func (c *cluster) requireDeletionOnlyByCommand(url, backupID string) {
	c.t.Helper()
	c.requireSuccess("backup", "verify", url, "--backup", backupID)
	c.requireSuccess("backup", "delete", url, "--yes", "--newest-backup", backupID)
	c.requireFailure("has no backup", "backup", "verify", url, "--backup", backupID)
	last, err := repository.ParseBackupID(backupID)
	testutil.RequireNoError(c.t, err)
	opened, sequences := openRepository(c.t, url), repository.SequenceRange{Last: last.Sequence}
	directories := []repository.Directory{opened.GetManifestDirectory(last.Table)}
	for index := range uint32(partitionCount) {
		directories = append(directories, opened.GetPartitionDirectory(last.Table, index))
	}
	for _, directory := range directories {
		exists, err := directory.HasObjects(c.t.Context(), sequences)
		testutil.RequireNoError(c.t, err)
		testutil.RequireValue(c.t, "whether objects of the deleted backups remain", exists, false)
	}
}

func TestRetentionDeletesBackupsFromBeforeRestore(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 50)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	c.createBackup(url, "--table", "orders")
	items.changeItems(t, c.client, 1, 64)
	earlierID := c.createBackup(url).BackupID
	earlierTableID, _, _ := strings.Cut(earlierID, "-")
	c.requireSuccess("table", "drop", "default", "--yes")
	c.requireRestoredItems(url, "default", items)
	c.createBackup(url, "--keep", "1h", "--full")
	time.Sleep(time.Second)
	c.createBackup(url, "--keep", "1h")
	pinKey := "repository/pins/" + earlierID + ".1"
	server.putObject(pinKey, []byte(earlierID), false)
	c.createBackup(url, "--keep", "1s")
	c.requireSuccess("backup", "verify", url, "--backup", earlierID)
	server.deleteObject(pinKey)

	// This job deletes only the summary, so a later one must find the objects without it.
	server.refuseRequests(http.MethodDelete, "repository/tables/"+earlierTableID)
	c.requireSuccess("backup", "create", url, "--keep", "1s", "--wait=false")
	c.waitForJob("default", "retries or ends", func(job *keelsonv1.BackupJob) bool { return job.Error != "" || hasSucceeded(job) })
	c.requireSuccess("backup", "cancel")
	c.createBackup(url)
	server.clearHook()
	c.createBackup(url, "--keep", "1s")
	remainingKeys := slices.DeleteFunc(server.listKeys(""), func(key string) bool { return !strings.Contains(key, earlierTableID) })
	testutil.RequireValue(t, "the objects of the dropped table", fmt.Sprint(remainingKeys), "[]")
	c.requireSuccess("backup", "verify", url, "--table", "default")
	c.requireSuccess("backup", "verify", url, "--table", "orders")
}

// The summary returns as after a delayed write whose runner has crashed, while the deletion of the objects is incomplete.
func TestInterruptedRetentionListsNoExpiredBackupAndContinues(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 50)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 64)
	expiredID := c.createBackup(url).BackupID
	summaryKey := "repository/backups/" + expiredID
	summary := server.getObject(summaryKey)
	time.Sleep(1100 * time.Millisecond)
	tableID, _, _ := strings.Cut(expiredID, "-")
	server.refuseRequests(http.MethodDelete, "repository/tables/"+tableID+"/1/")
	c.requireSuccess("backup", "create", url, "--full", "--keep", "1s", "--wait=false")
	c.waitForJob("default", "retries a deletion", isAccessDenied)
	c.requireSuccess("backup", "cancel")
	server.putObject(summaryKey, summary, true)
	c.requireFailure("backup "+expiredID+" is incomplete", "backup", "list", url)
	server.deleteObject(summaryKey)
	server.clearHook()
	c.createBackup(url, "--keep", "1h")
	remainingKeys := slices.DeleteFunc(server.listKeys(""), func(key string) bool { return !strings.Contains(key, "/0000000001-") })
	testutil.RequireValue(t, "the objects of the expired backup", fmt.Sprint(remainingKeys), "[]")
}

func TestRestoreSelectsAgainIfBackupExpiresBeforeItsPin(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 50)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 64)
	expiredID := c.createBackup(url).BackupID
	time.Sleep(time.Second)
	var hasExpired atomic.Bool
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/pins/") && !hasExpired.Swap(true) {
			if _, err := c.runCommand("backup", "create", url, "--full", "--keep", "1s"); err != nil {
				t.Error(err)
			}
		}
		return s3Error{}
	})
	c.requireRestoredItems(url, "restored", items)
	c.requireFailure("has no backup", "backup", "verify", url, "--backup", expiredID)
}

func TestPinDuringDeletionOfSummaryKeepsBackup(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	pinnedID := c.createBackup(url).BackupID
	time.Sleep(time.Second)
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodDelete && key == "repository/backups/"+pinnedID {
			server.putObject("repository/pins/"+pinnedID+".1", []byte(pinnedID), false)
		}
		return s3Error{}
	})
	c.createBackup(url, "--full", "--keep", "1s")
	testutil.RequireValue(t, "the pins", len(server.listKeys("repository/pins/")), 1)
	c.requireSuccess("backup", "verify", url, "--backup", pinnedID)
}

func TestRetentionDeletesBackupsOfDroppedTableButNotOfOtherCluster(t *testing.T) {
	t.Parallel()
	url, c, other := startS3Mock(t).makeURL("repository"), startCluster(t, 1, 3), startCluster(t, 1, 3)
	otherID, droppedID := other.createBackup(url).BackupID, c.createBackup(url).BackupID
	c.requireSuccess("table", "drop", "default", "--yes")
	c.requireSuccess("table", "create", "default", "--partitions", "1")
	c.createBackup(url, "--full")
	for range 3 {
		c.createBackup(url, "--keep", "1s")
		time.Sleep(1100 * time.Millisecond)
	}
	c.requireSuccess("backup", "verify", url, "--backup", otherID)
	isListed := strings.Contains(c.requireSuccess("backup", "list", url), droppedID)
	testutil.RequireValue(t, "whether the backup of the dropped table is listed", isListed, false)
}

// runShortRetention makes backups until the first of them, and each predecessor that it lists, is older than --keep.
func (c *cluster) runShortRetention(url string) {
	c.createBackup(url, "--keep", "1s")
	time.Sleep(1100 * time.Millisecond)
	c.createBackup(url, "--keep", "1s")
}

func TestRestoredCopyDeletesNoBackupOfOtherCluster(t *testing.T) {
	t.Parallel()
	url, c, original := openDirectory(t).url, startCluster(t, 1, 3), startCluster(t, 1, 3)
	originalID := original.createBackup(url).BackupID
	c.requireSuccess("table", "drop", "default", "--yes")
	c.requireSuccess("backup", "restore", url)
	c.runShortRetention(url)
	c.requireSuccess("backup", "verify", url, "--backup", originalID)
}

// The cluster that drops the table may be a copy of the one that runs the schedule.
func TestRetentionRespectsScheduleOfDroppedTable(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.requireSuccess("backup", "schedule", url, "--every", "24h", "--keep", "720h")
	droppedID := c.createBackup(url).BackupID
	c.requireSuccess("table", "drop", "default", "--yes")
	c.requireSuccess("backup", "restore", url)
	c.createBackup(url, "--full")
	c.runShortRetention(url)
	c.requireSuccess("backup", "verify", url, "--backup", droppedID)
}

func TestRetentionDeletesBackupWithAgeThatRollbackHasUndone(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	addSuccessor(t, url, c.createBackup(url).BackupID, 1, func(summary *wire.BackupSummary) { summary.Age += (720 * time.Hour).Microseconds() })
	takeoverID := c.createBackup(url, "--full").BackupID
	c.runShortRetention(url)
	c.requireFailure("has no backup", "backup", "verify", url, "--backup", takeoverID)
}

// The claim and the summary with the lower ages stand for a partition 0 that has since restarted empty, at the cluster's time.
func TestJumpOfAgeExpiresNoBackup(t *testing.T) {
	t.Parallel()
	const jump = int64(720 * time.Hour / time.Microsecond)
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	droppedID := c.createBackup(url).BackupID
	c.recreateDefaultTable()
	ownID, opened := c.createBackup(url, "--full").BackupID, openRepository(t, url)
	summary := readSummary(t, url, ownID)
	summary.Age -= jump
	backupID, err := repository.ParseBackupID(ownID)
	testutil.RequireNoError(t, errors.Join(err, opened.DeleteSummary(t.Context(), backupID), opened.WriteSummary(t.Context(), summary)))
	addClaim(t, url, func(claim *wire.BackupClaim) {
		claim.Token, claim.Sequence, claim.Age = summary.Token, backupID.Sequence, claim.Age-jump
		claim.Predecessors[0].Age -= jump
	})
	c.createBackup(url, "--keep", "1h")
	c.createBackup(url, "--keep", "1h")
	for _, backupID := range []string{droppedID, ownID} {
		c.requireSuccess("backup", "verify", url, "--backup", backupID)
	}
}

func TestResumedFullBackupUsesNoObjectBelowEarlierBackup(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 50)
	url, otherSpelling := server.makeURL("repository"), server.makeURL("repository/")
	items.changeItems(t, c.client, 1, 64)
	c.createBackup(url)
	var checkpointKey atomic.Pointer[string]
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/manifests/") && !checkpointKey.CompareAndSwap(nil, &key) {
			return accessDenied
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "create", otherSpelling, "--full", "--wait=false")
	c.waitForJob("default", "has a checkpoint", func(job *keelsonv1.BackupJob) bool { return strings.Contains(job.Error, "AccessDenied") })
	c.requireSuccess("backup", "cancel")
	server.clearHook()
	c.createBackup(url)
	fullID := c.createBackup(otherSpelling, "--full").BackupID
	// Retention may delete these once the third backup is the oldest.
	for _, key := range server.listKeys("repository/tables/") {
		if strings.Contains(key, "/0000000002-") {
			server.deleteObject(key)
		}
	}
	c.requireRestoredItems(url, "restored", items, "--backup", fullID)
}
