package backup_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestBackupInheritsNoObjectWithChangedBytes(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	b.server.flipBit(b.chunkKeys[len(b.chunkKeys)-1])
	var violation error
	if _, isIntact := b.createCheckedBackup(); !isIntact {
		violation = errors.New("the new backup has a damaged object")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestVolumeCloneThatWritesFirstStopsNoBackupOfOriginal(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	c.undoOnAllDisks(func() { _, _ = c.runCommand("backup", "create", url) })
	_, err := c.runCommand("backup", "create", url)
	knownbug.ExpectFailure(t, err)
}

func TestRestoresFromTwoURLsIntoTwoClustersShareNoVersion(t *testing.T) {
	t.Parallel()
	urls, clusters := []string{openDirectory(t).url, openDirectory(t).url}, []*cluster{startCluster(t, 1, 3), startCluster(t, 1, 3)}
	var epochs []uint64
	for index, c := range clusters {
		clusters[0].createBackup(urls[index])
		c.requireSuccess("backup", "restore", urls[index], "--table", "restored")
		version, err := c.newTableClient("restored").Put(t.Context(), "key", "", nil)
		testutil.RequireNoError(t, err)
		epochs = append(epochs, version>>partition.VersionIndexBits)
	}
	var violation error
	if epochs[1] <= epochs[0] {
		violation = fmt.Errorf("the restores have the version epochs %v", epochs)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestResumedRestoreExceedsVersionsOfCompleteOne(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	make(itemSet, 20).changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	server.refuseRequests(http.MethodGet, server.findLargestKey("repository/tables/"))
	c.requireSuccess("backup", "restore", url, "--table", "resumed", "--wait=false")
	c.requireSuccess("backup", "cancel", "--table", "resumed")
	server.clearHook()
	var versions []uint64
	for _, table := range []string{"other", "resumed"} {
		c.requireSuccess("backup", "restore", url, "--table", table)
		version, err := c.newTableClient(table).Put(t.Context(), "key", "", nil)
		testutil.RequireNoError(t, err)
		versions = append(versions, version)
	}
	var violation error
	if versions[1] <= versions[0] {
		violation = fmt.Errorf("the restores have issued the versions %v", versions)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestCopyThatReplacesTableExpiresNoBackupOfOriginal(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	var originalID string
	c.undoOnAllDisks(func() { originalID = c.createBackup(url).BackupID })
	c.recreateDefaultTable()
	c.createBackup(url, "--full")
	c.runShortRetention(url)
	_, err := c.runCommand("backup", "verify", url, "--backup", originalID)
	if err != nil && !strings.Contains(err.Error(), "has no backup") {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, err)
}

func TestBackupAfterSplitUploadsOnlyChanges(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	make(itemSet, 100).changeItems(t, c.newTableClient("orders"), 1, 4<<10)
	full := c.createBackup(url, "--table", "orders")
	c.requestSplit("orders", 0)
	var violation error
	if job := c.createBackup(url, "--table", "orders"); job.TransferredBytes > full.TransferredBytes/2 {
		violation = fmt.Errorf("the backup of unchanged items has %d bytes, and the first one %d", job.TransferredBytes, full.TransferredBytes)
	}
	knownbug.ExpectFailure(t, violation)
}

// requireSuccessOrText returns the error of a command, which must be nil or contain text.
func (c *cluster) requireSuccessOrText(text string, arguments ...string) error {
	c.t.Helper()
	_, err := c.runCommand(arguments...)
	if err != nil && !strings.Contains(err.Error(), text) {
		c.t.Fatalf("%q returned %v, expected success or an error with %q", arguments, err, text)
	}
	return err
}

func TestBackupsContinueAfterRollbackOfAllDisks(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.undoOnAllDisks(func() { c.createBackup(url) })
	knownbug.ExpectFailure(t, c.requireSuccessOrText("backup create --full", "backup", "create", url))
}

// The repository has no claims, like one of release 0.4.0.
func TestUnreadableSummaryWithoutClaimStopsNoOtherTable(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	server.failReads("repository/backups/"+c.createBackup(url, "--table", "orders").BackupID, accessDenied)
	for _, key := range server.listKeys("repository/claims/") {
		server.deleteObject(key)
	}
	knownbug.ExpectFailure(t, c.requireSuccessOrText("is unreadable", "backup", "create", url))
}

// A restore pins the backup and reads its summary just before retention deletes that. The nodes crash before it is written back.
func TestCrashDuringDeletionOfSummaryKeepsPinnedBackup(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	pinnedID := c.createBackup(url).BackupID
	time.Sleep(time.Second)
	summaryKey := "repository/backups/" + pinnedID
	server.setHook(func(method, key string) s3Error {
		if key == summaryKey && method == http.MethodDelete {
			server.putObject("repository/pins/"+pinnedID+".1", []byte(pinnedID), false)
		} else if key == summaryKey && method == http.MethodPut {
			return accessDenied
		}
		return s3Error{}
	})
	c.createBackup(url, "--full", "--keep", "1s", "--wait=false")
	testutil.WaitUntil(t, timeout, "the summary is deleted", func() bool { return len(server.listKeys(summaryKey)) == 0 })
	c.Kill(c.ListNodes()...)
	// A request of a killed node may still be in the server's queue, so the store accepts the summary only after the restart.
	c.StartProcesses(c.ListNodes()...)
	c.WaitUntilHealthy()
	server.clearHook()
	c.createBackup(url, "--keep", "1s")
	knownbug.ExpectFailure(t, c.requireSuccessOrText("has no backup", "backup", "verify", url, "--backup", pinnedID))
}

// startClusterAtVersion4 runs the present release, without finalize-upgrade.
func startClusterAtVersion4(t *testing.T) *cluster {
	c := startReleasedCluster(t)
	c.installBinary(harness.GetBinary(), func(*harness.Process) {})
	return c
}

func TestSummaryThatFollowsDeletionAtVersion4IsNotListed(t *testing.T) {
	t.Parallel()
	server, original, c := startS3Mock(t), startClusterAtVersion4(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	make(itemSet, 50).changeItems(t, original.client, 1, 64)
	firstID := original.createBackup(url).BackupID
	blocking, stopBlocking := context.WithCancel(t.Context())
	defer stopBlocking()
	var isBlocked atomic.Bool
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/backups/") {
			isBlocked.Store(true)
			<-blocking.Done()
		}
		return s3Error{}
	})
	original.createBackup(url, "--wait=false")
	testutil.WaitUntil(t, timeout, "the job writes its summary", isBlocked.Load)
	c.requireSuccess("backup", "delete", url, "--yes", "--newest-backup", firstID)
	stopBlocking()
	original.waitForJob("default", "ends", func(job *keelsonv1.BackupJob) bool {
		return job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_SUCCEEDED || job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED
	})
	var violation error
	if len(server.listKeys("repository/backups/")) > 0 {
		_, violation = c.runCommand("backup", "verify", url)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestTakeoverAtVersion4ExpiresNoBackupOfOriginal(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startClusterAtVersion4(t)
	var originalID string
	c.undoOnAllDisks(func() { originalID = c.createBackup(url).BackupID })
	c.createBackup(url, "--full")
	c.runShortRetention(url)
	knownbug.ExpectFailure(t, c.requireSuccessOrText("has no backup", "backup", "verify", url, "--backup", originalID))
}

func TestRestoreNeedsNoSpaceAtItsURL(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.createBackup(url)
	server.refuseRequests(http.MethodPut, "")
	knownbug.ExpectFailure(t, c.requireSuccessOrText("write object restores/", "backup", "restore", url, "--table", "restored"))
}

// The job retries its write for 2 minutes, which can succeed only if it has freed space at the first failure.
func TestShorterRetentionFreesSpaceAtFullURL(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.createBackup(url)
	time.Sleep(1100 * time.Millisecond)
	c.createBackup(url)
	server.refuseRequests(http.MethodPut, "")
	c.requireSuccess("backup", "create", url, "--keep", "1s", "--wait=false")
	c.waitForJob("default", "cannot write", func(job *keelsonv1.BackupJob) bool { return strings.Contains(job.Error, "write object") })
	var violation error
	if keys := server.listKeys("repository/backups/"); len(keys) > 1 {
		violation = fmt.Errorf("the URL has the summaries %v, expected only the newest", keys)
	}
	knownbug.ExpectFailure(t, violation)
}
