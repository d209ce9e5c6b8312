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

// The upload of a manifest follows a round or the cut. Each one succeeds, but only after its term has ended.
func TestBackupFinishesWithCoordinatorTermsOfOneRound(t *testing.T) {
	t.Parallel()
	checkBackupOutlastsTerms(t, func(c *cluster, index int) {
		c.requireSuccess("table", "set", "default", "--node-operations-per-second", fmt.Sprint(1_000_000+index))
	})
}

func TestBackupFinishesWhileCoordinatorMovesAfterEachRound(t *testing.T) {
	t.Parallel()
	checkBackupOutlastsTerms(t, func(c *cluster, _ int) { c.pinCoordinator() })
}

func checkBackupOutlastsTerms(t *testing.T, endTerm func(c *cluster, index int)) {
	const termCount = 8
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	items := make(itemSet, 50)
	items.changeItems(t, c.client, 1, 64)
	blocking, stopBlocking := context.WithCancel(t.Context())
	defer stopBlocking()
	blockedUploads := make(chan context.CancelFunc, termCount)
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/manifests/") {
			upload, resumeUpload := context.WithCancel(blocking)
			defer resumeUpload()
			select {
			case blockedUploads <- resumeUpload:
				<-upload.Done()
			case <-upload.Done():
			}
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "create", server.makeURL("repository"), "--wait=false")
	violation := fmt.Errorf("the backup is incomplete after %d terms of partition 0", termCount)
	for index := 0; index < termCount && violation != nil; index++ {
		c.waitForJob("default", "uploads a manifest or succeeds", func(job *keelsonv1.BackupJob) bool {
			return len(blockedUploads) > 0 || hasSucceeded(job)
		})
		select {
		case resumeUpload := <-blockedUploads:
			number := c.waitForConfigurationChange("")
			endTerm(c, index)
			c.waitForConfigurationChange(number)
			resumeUpload()
		default:
			violation = nil
		}
	}
	stopBlocking()
	c.waitForJob("default", "succeeds in a long term", hasSucceeded)
	testutil.RequireNoError(t, violation)
	c.requireRestoredItems(server.makeURL("repository"), "restored", items)
}

// The runner's own term has the earlier settings, and a request that joins its job expects the later ones.
func TestBackupHasSettingsFromAfterTermOfItsRunner(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	blocking, stopBlocking := context.WithCancel(t.Context())
	defer stopBlocking()
	var isBlocked atomic.Bool
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/manifests/") {
			isBlocked.Store(true)
			<-blocking.Done()
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "create", url, "--wait=false")
	testutil.WaitUntil(t, timeout, "the job uploads a checkpoint", isBlocked.Load)
	c.requireSuccess("table", "pause-workflows", "default")
	stopBlocking()
	c.waitForJob("default", "succeeds", hasSucceeded)
	opened := openRepository(t, url)
	backupID, err := opened.SelectBackup(t.Context(), "", "")
	testutil.RequireNoError(t, err)
	_, manifest, err := opened.ReadBackup(t.Context(), backupID)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "workflows_paused", manifest.Settings.GetWorkflowsPaused(), true)
}

// waitForConfigurationChange returns the configuration number of partition 0, once that differs from previous and has
// a primary.
func (c *cluster) waitForConfigurationChange(previous string) (number string) {
	c.t.Helper()
	testutil.WaitUntil(c.t, timeout, "partition 0 has a new configuration", func() bool {
		described := c.DescribePartition(0)
		number = described.Number
		return number != previous && described.Primary != "" && described.Reconfiguration == nil
	})
	return number
}

func TestStalledRunnerWithoutTermReleasesJob(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	var isBlocked atomic.Bool
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/manifests/") && !isBlocked.Swap(true) {
			<-t.Context().Done()
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "create", server.makeURL("repository"), "--wait=false")
	testutil.WaitUntil(t, timeout, "the upload of a checkpoint stalls", isBlocked.Load)
	c.pinCoordinator()
	// The upload's own timeout is 2 minutes.
	testutil.WaitUntil(t, 100*time.Second, "the next runner stores the backup", func() bool { return len(server.listKeys("repository/backups/")) > 0 })
}
