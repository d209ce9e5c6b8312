package backup_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// Each term ends during its first upload, so no task and no round is completed before the base is.
func TestBackupKeepsUploadsOfEndedTerms(t *testing.T) {
	t.Parallel()
	const maxTermCount = 60
	server, c, items := startS3Mock(t), startCluster(t, 1, 3, "--memory", "64MiB"), make(itemSet, 200)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	items.changeItems(t, c.newTableClient("orders"), 1, 16<<10)
	var termCount atomic.Int64
	server.onLargeUpload = func() {
		if count := termCount.Add(1); count <= maxTermCount {
			if _, err := c.runCommand("table", "set", "orders", "--node-operations-per-second", fmt.Sprint(1_000_000+count)); err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
		}
	}
	job, valueBytes := c.createBackup(url, "--table", "orders"), len(items)*len(items[0].Value)
	// The keys, the log and the lists add less than a chunk.
	if uploadedBytes := readSummary(t, url, job.BackupID).Backup.UploadedBytes; job.TransferredBytes != int(uploadedBytes) ||
		job.TransferredBytes < valueBytes || job.TransferredBytes > valueBytes*21/20 {
		t.Fatalf("the job reports %d bytes and the backup %d, expected about %d", job.TransferredBytes, uploadedBytes, valueBytes)
	}
	if count := termCount.Load(); count < 4 || count > maxTermCount {
		t.Fatalf("a backup of about 5 chunks has uploaded %d, expected 4 to %d", count, maxTermCount)
	}
	c.requireRestoredItems(url, "restored", items)
}

// A backup leaves the change feed out. If it read the backlog, a backlog that grows at the backup's rate would stop it.
func TestBackupSkipsBacklogOfSubscription(t *testing.T) {
	t.Parallel()
	const backlogMiB = 48
	c, items := startCluster(t, 1, 3, "--memory", "64MiB"), make(itemSet, 4)
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	c.requireSuccess("subscription", "create", "search", "--table", "orders")
	orders, url := c.newTableClient("orders"), openDirectory(t).url
	for range backlogMiB {
		items.changeItems(t, orders, 1, (1<<20)/len(items))
	}
	sumReadMiB := func() (sum int) {
		for _, node := range c.ListNodes() {
			var byteCount int
			counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.GetPID()))
			harness.RequireFeature(t, "I/O accounting", err)
			if _, err := fmt.Sscanf(string(counters), "rchar: %d", &byteCount); err != nil {
				t.Fatal(err)
			}
			sum += byteCount >> 20
		}
		return sum
	}
	// Merges read too, so this repeats the backup until they have ended.
	c.WaitUntil(timeout, "a full backup skips the backlog", func() error {
		earlierMiB := sumReadMiB()
		c.createBackup(url, "--table", "orders", "--full")
		if readMiB := sumReadMiB() - earlierMiB; readMiB > backlogMiB/2 {
			return fmt.Errorf("the nodes have read %d MiB for 1 MiB of items and a backlog of %d MiB", readMiB, backlogMiB)
		}
		return nil
	})
	c.requireRestoredItems(url, "restored", items)
}

// The WAL grows by a quarter of its retention during the upload of each chunk, and so by all of it within a task's 3 s.
func TestBackupKeepsItsLogWhileWALGrowsQuickly(t *testing.T) {
	t.Parallel()
	const retentionMiB = 16
	server, items := startS3Mock(t), make(itemSet, 600)
	c := startCluster(t, 1, 3, "--memory", "64MiB", "--log-retention", fmt.Sprint(retentionMiB, "MiB"))
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	orders := c.newTableClient("orders")
	items.changeItems(t, orders, 1, 16<<10)
	server.onLargeUpload = func() {
		for range retentionMiB / 4 {
			// The upload of a compressed filler is not large.
			if _, err := orders.Put(t.Context(), "filler", "", make([]byte, 1<<20)); err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
		}
	}
	c.createBackup(url, "--table", "orders")
	for _, node := range c.ListNodes() {
		if count := strings.Count(string(node.ReadLog()), "the log does not continue a backup's objects"); count > 0 {
			t.Errorf("%s has started the base again %d times, expected 0", node, count)
		}
	}
	c.requireRestoredItems(url, "restored", items)
}

func TestStalledUploadsStopNoOtherTable(t *testing.T) {
	t.Parallel()
	// With this memory, each of the 3 nodes has 2 transfer slots.
	const slotCount = 6
	server, c := startS3Mock(t), startCluster(t, 1, 3, "--memory", "64MiB")
	var stalledCount atomic.Int64
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.HasPrefix(key, "stalled/tables/") {
			stalledCount.Add(1)
			<-t.Context().Done()
		}
		return s3Error{}
	})
	c.requireSuccess("table", "create", "orders", "--partitions", "24")
	make(itemSet, 500).changeItems(t, c.newTableClient("orders"), 1, 64)
	c.requireSuccess("backup", "schedule", server.makeURL("stalled"), "--table", "orders")
	testutil.WaitUntil(t, timeout, "every slot is stalled", func() bool { return stalledCount.Load() >= slotCount })
	c.createBackup(server.makeURL("healthy"))
	c.waitForJob("orders", "has had no timeout", func(job *keelsonv1.BackupJob) bool { return job.Error == "" && job.Progress == 0 })
}
