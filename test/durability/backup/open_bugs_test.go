package backup_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestBackupsContinueAfterRollbackOfAllDisks(t *testing.T) {
	t.Parallel()
	store, c := openDirectory(t), startCluster(t, 1, 3)
	c.undoOnAllDisks(func() { c.createBackup(store.url) })
	_, err := c.runCommand("backup", "create", store.url)
	if err != nil && !strings.Contains(err.Error(), "which this table did not create") {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, err)
}

// findDamage returns the error of `backup verify`, which must name a damaged object.
func (c *cluster) findDamage(arguments ...string) error {
	c.t.Helper()
	_, err := c.runCommand(append([]string{"backup", "verify"}, arguments...)...)
	if err != nil && !strings.Contains(err.Error(), "is damaged") {
		c.t.Fatal(err)
	}
	return err
}

func isAccessDenied(job *keelsonv1.BackupJob) bool {
	return strings.Contains(job.Error, accessDenied.code)
}

// The bit flip hits the chunk that the pass reads last.
func TestIntermediateBackupInheritsNoDamage(t *testing.T) {
	t.Parallel()
	server, c, _, stopDelays := startSlowVerification(t)
	var lastKey string
	var lastPosition uint64
	for _, key := range server.listKeys("repository/tables/") {
		if _, suffix, isInherited := strings.Cut(key, "/0000000001-"); isInherited && len(server.getObject(key)) > 64<<10 {
			checksum, err := hex.DecodeString(suffix)
			testutil.RequireNoError(t, err)
			if position := xxh3.Hash(checksum); position >= lastPosition {
				lastKey, lastPosition = key, position
			}
		}
	}
	server.flipBit(lastKey)
	backupIndex := len(server.listKeys("repository/backups/")) + 1
	testutil.WaitUntil(t, timeout, "a backup that began after the bit flip exists", func() bool {
		return len(server.listKeys("repository/backups/")) > backupIndex
	})
	c.requireSuccess("backup", "unschedule", "--table", "orders")
	stopDelays()
	backupID := strings.TrimPrefix(server.listKeys("repository/backups/")[backupIndex], "repository/backups/")
	knownbug.ExpectFailure(t, c.findDamage(server.makeURL("repository"), "--backup", backupID))
}

// The running job has read the only chunk, and retries the upload of its manifest.
func TestRequestThatJoinsRequestedJobInheritsNoDamage(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1", "--replicas", "1")
	make(itemSet, 20).changeItems(t, c.newTableClient("orders"), 1, 1024)
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/manifests/") {
			return accessDenied
		}
		return s3Error{}
	})
	c.createBackup(url, "--table", "orders", "--wait=false")
	c.waitForJob("orders", "retries an upload", isAccessDenied)
	server.flipBit(server.findLargestKey("repository/tables/"))
	c.createBackup(url, "--table", "orders", "--wait=false")
	server.clearHook()
	c.waitForJob("orders", "succeeds", hasSucceeded)
	knownbug.ExpectFailure(t, c.findDamage(url))
}

func TestUnreadableSummaryLetsNoCopyContinue(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	server.failReads("repository/backups/"+c.addBackupOfLaterTable(url), accessDenied)
	var violation error
	if _, err := c.runCommand("backup", "create", url); err == nil {
		violation = errors.New("the copy has stored a backup at the URL of its original")
	}
	knownbug.ExpectFailure(t, violation)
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
	var violation error
	if pinKeys := server.listKeys("repository/pins/"); len(pinKeys) > 0 {
		violation = fmt.Errorf("the complete restore has left %q", pinKeys)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestScheduledJobReplacesObjectThatStoreRefuses(t *testing.T) {
	t.Parallel()
	const maxReadCount = 10
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	make(itemSet, 20).changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	refusedKey := server.findLargestKey("repository/tables/")
	var readCount atomic.Int64
	server.setHook(func(method, key string) s3Error {
		if method != http.MethodGet || key != refusedKey {
			return s3Error{}
		}
		readCount.Add(1)
		return accessDenied
	})
	c.requireSuccess("backup", "schedule", url)
	hasNewBackup := func() bool { return len(server.listKeys("repository/backups/")) > 1 }
	testutil.WaitUntil(t, timeout, "the job stores a backup or exceeds maxReadCount", func() bool {
		return hasNewBackup() || readCount.Load() > maxReadCount
	})
	var violation error
	if !hasNewBackup() {
		violation = fmt.Errorf("the job has stored no backup after %d refused reads of %s", maxReadCount, refusedKey)
	}
	c.createBackup(url, "--full")
	knownbug.ExpectFailure(t, violation)
}
