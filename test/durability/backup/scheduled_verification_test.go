package backup_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// One chunk of each partition is damaged. A job that reads half of the chunks finds all with probability 2^-32.
func TestScheduledBackupOfLargeTableInheritsNoDamage(t *testing.T) {
	t.Parallel()
	const damagedCount = 32
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", fmt.Sprint(damagedCount), "--replicas", "1")
	make(itemSet, 2048).changeItems(t, c.newTableClient("orders"), 1, 64<<10)
	tableID, _, _ := strings.Cut(c.createBackup(url, "--table", "orders").BackupID, "-")
	for index := range damagedCount {
		server.flipBit(server.findLargestKey(fmt.Sprintf("repository/tables/%s/%d/", tableID, index)))
	}
	c.requireSuccess("backup", "schedule", url, "--table", "orders")
	c.waitForJob("orders", "of the schedule succeeds", func(job *keelsonv1.BackupJob) bool { return job.Number == 2 && hasSucceeded(job) })
	c.requireSuccess("backup", "verify", url)
}

// startSlowVerification schedules backups of a new table "orders", and returns once job 2 has stored intermediate backups.
// Each round verifies one of about 50 chunks, until stopDelays is called.
func startSlowVerification(t *testing.T) (server *s3Mock, c *cluster, items itemSet, stopDelays func()) {
	const readDelay = 3100 * time.Millisecond
	server, c, items = startS3Mock(t), startCluster(t, 1, 3, "--memory", "64MiB"), make(itemSet, 2048)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1", "--replicas", "1")
	items.changeItems(t, c.newTableClient("orders"), 1, 16<<10)
	c.createBackup(url, "--table", "orders")
	items.changeItems(t, c.newTableClient("orders"), 64, 64)
	inheritedKeys := server.listKeys("repository/tables/")
	delays, stopDelays := context.WithCancel(t.Context())
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodGet && slices.Contains(inheritedKeys, key) && len(server.getObject(key)) > 64<<10 {
			wait.Sleep(delays, readDelay)
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "schedule", url, "--table", "orders", "--every", "1s")
	testutil.WaitUntil(t, timeout, "two further backups exist", func() bool { return len(server.listKeys("repository/backups/")) >= 3 })
	c.waitForJob("orders", "that has stored them is still running", func(job *keelsonv1.BackupJob) bool {
		return job.Number == 2 && job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_RUNNING && job.Progress < 1
	})
	return server, c, items, stopDelays
}

func TestScheduleStoresBackupsDuringLongVerification(t *testing.T) {
	t.Parallel()
	server, c, items, stopDelays := startSlowVerification(t)
	intermediateID := strings.TrimPrefix(server.listKeys("repository/backups/")[1], "repository/backups/")
	c.requireSuccess("backup", "unschedule", "--table", "orders")
	stopDelays()
	c.waitForJob("orders", "succeeds", hasSucceeded)
	c.requireRestoredItems(server.makeURL("repository"), "restored", items, "--backup", intermediateID)
}

func TestRequestPreemptsLongVerification(t *testing.T) {
	t.Parallel()
	server, c, _, stopDelays := startSlowVerification(t)
	defer stopDelays()
	c.createBackup(server.makeURL("other"), "--table", "orders")
	backupCount := len(server.listKeys("repository/backups/"))
	testutil.WaitUntil(t, timeout, "the schedule continues", func() bool { return len(server.listKeys("repository/backups/")) > backupCount })
}

func TestScheduleForOtherURLEndsLongVerification(t *testing.T) {
	t.Parallel()
	server, c, _, stopDelays := startSlowVerification(t)
	defer stopDelays()
	c.requireSuccess("backup", "schedule", server.makeURL("other"), "--table", "orders")
	testutil.WaitUntil(t, timeout, "the new schedule has a backup", func() bool { return len(server.listKeys("other/backups/")) > 0 })
}

// The bit flip hits an object that the cancelled job has already read.
func TestJobAfterCancelledOneRereadsObjects(t *testing.T) {
	t.Parallel()
	server, c, _, stopDelays := startSlowVerification(t)
	url, delayRead := server.makeURL("repository"), *server.hook.Load()
	readKeys := make(chan string, 2)
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodGet && strings.Contains(key, "/0000000001-") && len(server.getObject(key)) > 64<<10 {
			select {
			case readKeys <- key:
			default:
			}
		}
		return delayRead(method, key)
	})
	testutil.WaitUntil(t, timeout, "the pass has read a further chunk", func() bool { return len(readKeys) == cap(readKeys) })
	server.flipBit(<-readKeys)
	c.requireSuccess("backup", "unschedule", "--table", "orders")
	c.requireSuccess("backup", "cancel", "--table", "orders")
	c.requireSuccess("backup", "schedule", url, "--table", "orders")
	stopDelays()
	c.waitForJob("orders", "succeeds", hasSucceeded)
	c.requireSuccess("backup", "verify", url)
}
