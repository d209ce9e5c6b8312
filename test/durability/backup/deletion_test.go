package backup_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestDeleteRemovesBackupsOfLostOriginalCluster(t *testing.T) {
	t.Parallel()
	checkDeleteRemovesBackupsOfLostCluster(t, openDirectory(t))
}

func checkDeleteRemovesBackupsOfLostCluster(t *testing.T, store objectStore) {
	original, items := startCluster(t, 1, 3), make(itemSet, 50)
	items.changeItems(t, original.client, 1, 64)
	firstID, newestID := original.createBackup(store.url).BackupID, original.createBackup(store.url).BackupID
	tableID, _, _ := strings.Cut(newestID, "-")
	deletion := []string{"backup", "delete", store.url, "--yes", "--newest-backup"}
	original.requireFailure("which this cluster has", append(deletion, newestID)...)
	original.Kill(original.ListProcesses()...)

	c := startCluster(t, 1, 3)
	c.dropDefaultTable()
	c.requireSuccess("backup", "restore", store.url)
	c.runShortRetention(store.url)
	c.requireFailure("the newest backup of table", append(deletion, firstID)...)
	c.requireFailure("has no backup", append(deletion, "0000000001-0000000001")...)
	testutil.RequireNoError(t, store.bucket.WriteAll(t.Context(), "pins/"+firstID+".1", []byte(firstID), nil))
	c.requireFailure("--ignore-pins", append(deletion, newestID)...)
	c.requireSuccess("backup", "verify", store.url, "--backup", firstID)
	c.requireSuccess(append(deletion, newestID, "--ignore-pins")...)
	for _, prefix := range []string{"backups/", "tables/", "progress/"} {
		testutil.RequireValue(t, "the remaining objects in "+prefix, len(store.listObjects(t, prefix+tableID)), 0)
	}
	c.requireRestoredItems(store.url, "restored", items)
}

func TestDeleteResumesAndFencesRunningJobOfOtherCluster(t *testing.T) {
	t.Parallel()
	server, original, c, items := startS3Mock(t), startCluster(t, 1, 3), startCluster(t, 1, 3), make(itemSet, 50)
	url := server.makeURL("repository")
	items.changeItems(t, original.client, 1, 64)
	deletion := []string{"backup", "delete", url, "--yes", "--newest-backup", original.createBackup(url).BackupID}
	var deletionCount atomic.Int64
	server.setHook(func(method, key string) s3Error {
		isManifestUpload := method == http.MethodPut && strings.Contains(key, "/manifests/")
		if isManifestUpload || method == http.MethodDelete && strings.Contains(key, "/tables/") && deletionCount.Add(1) == 1 {
			return accessDenied
		}
		return s3Error{}
	})
	original.createBackup(url, "--full", "--wait=false")
	original.waitForJob("default", "has uploaded its chunks", isAccessDenied)
	c.requireSuccess(deletion...)
	testutil.RequireValue(t, "the remaining objects", fmt.Sprint(server.listKeys("repository/tables/")), "[]")
	server.clearHook()
	original.waitForJob("default", "fails", func(job *keelsonv1.BackupJob) bool {
		return job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED
	})
	original.createBackup(url, "--full")
	original.requireRestoredItems(url, "restored", items)
}

// The job of the other cluster stores its backup after the command has listed the backups, and before its claim.
func TestDeleteSparesObjectsOfBackupThatPrecedesItsClaim(t *testing.T) {
	t.Parallel()
	server, original, c, items := startS3Mock(t), startCluster(t, 1, 3), startCluster(t, 1, 3), make(itemSet, 50)
	url := server.makeURL("repository")
	items.changeItems(t, original.client, 1, 64)
	firstID := original.createBackup(url).BackupID
	server.refuseRequests(http.MethodPut, "repository/tables/")
	original.createBackup(url, "--wait=false")
	original.waitForJob("default", "retries an upload", isAccessDenied)
	server.setHook(func(method, key string) s3Error {
		isClaim := method == http.MethodPut && strings.Contains(key, "/claims/")
		if isClaim {
			server.clearHook()
		} else if method == http.MethodPut {
			return accessDenied
		}
		for isClaim && len(server.listKeys("repository/backups/")) < 2 && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		return s3Error{}
	})
	c.requireFailure("may still be backed up", "backup", "delete", url, "--yes", "--newest-backup", firstID)
	c.requireRestoredItems(url, "restored", items)
}

// The job of the other cluster has confirmed its claim, and the store executes the write of its summary during or after the command.
func TestSummaryThatFollowsDeletionIsNotListed(t *testing.T) {
	t.Parallel()
	server, original, c := startS3Mock(t), startCluster(t, 1, 3), startCluster(t, 1, 3)
	for _, isDuringCommand := range []bool{false, true} {
		prefix := fmt.Sprint("during-", isDuringCommand)
		url := server.makeURL(prefix)
		firstID := original.createBackup(url).BackupID
		blocking, stopBlocking := context.WithCancel(t.Context())
		var isBlocked, hasManifestDeletion atomic.Bool
		server.setHook(func(method, key string) s3Error {
			switch {
			case method == http.MethodPut && strings.Contains(key, "/backups/"):
				isBlocked.Store(true)
				<-blocking.Done()
			case isDuringCommand && method == http.MethodDelete && strings.Contains(key, "/manifests/") && !hasManifestDeletion.Swap(true):
				for stopBlocking(); len(server.listKeys(prefix+"/backups/")) == 0 && t.Context().Err() == nil; {
					time.Sleep(10 * time.Millisecond)
				}
			}
			return s3Error{}
		})
		original.createBackup(url, "--wait=false")
		testutil.WaitUntil(t, timeout, "the job writes its summary", isBlocked.Load)
		c.requireSuccess("backup", "delete", url, "--yes", "--newest-backup", firstID)
		stopBlocking()
		original.waitForJob("default", "ends", func(job *keelsonv1.BackupJob) bool {
			if hasSucceeded(job) {
				t.Fatalf("job {%v} has succeeded, although its objects are deleted", job)
			}
			return job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED
		})
		testutil.RequireValue(t, "the summaries", fmt.Sprint(server.listKeys(prefix+"/backups/")), "[]")
		server.clearHook()
	}
}

// The store executes the runner's deletion only after the command has returned.
func TestNoBackupDisappearsAfterUnschedule(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	for range 3 {
		c.createBackup(url)
	}
	time.Sleep(1100 * time.Millisecond)
	blocking, stopBlocking := context.WithCancel(t.Context())
	defer stopBlocking()
	var isBlocked atomic.Bool
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodDelete && strings.Contains(key, "/backups/") && !isBlocked.Swap(true) {
			<-blocking.Done()
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "schedule", url, "--keep", "1s")
	testutil.WaitUntil(t, timeout, "the scheduled job deletes a backup", isBlocked.Load)
	c.requireSuccess("backup", "unschedule")
	listed := c.requireSuccess("backup", "list", url)
	stopBlocking()
	c.waitForJob("default", "succeeds", hasSucceeded)
	testutil.RequireValue(t, "the backups after the job", c.requireSuccess("backup", "list", url), listed)
}

func TestCrashDuringCleanupOfCancelledRestoreLeavesNoPin(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.createBackup(url)
	server.refuseRequests(http.MethodDelete, "repository/pins/")
	c.requireSuccess("backup", "restore", url, "--table", "restored", "--wait=false")
	c.waitForJob("restored", "retries the deletion of its pin", isAccessDenied)
	c.requireSuccess("backup", "cancel", "--table", "restored")
	c.Kill(c.ListProcesses()...)
	c.StartProcesses(c.ListProcesses()...)
	c.waitForJob("restored", "is complete", func(job *keelsonv1.BackupJob) bool {
		return job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_SUCCEEDED
	})
	server.clearHook()
	c.createBackup(url, "--table", "restored")
	testutil.RequireValue(t, "the pins of the complete restore", fmt.Sprint(server.listKeys("repository/pins/")), "[]")
}
