package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func (c *cluster) listLeaves(table string) string {
	c.t.Helper()
	tableLayout, err := c.newTableClient(table).GetLayout(c.t.Context())
	testutil.RequireNoError(c.t, err)
	var indexes []uint32
	for _, route := range tableLayout.Routes {
		indexes = append(indexes, route.Index)
	}
	return fmt.Sprint(indexes)
}

func TestBackupsFollowSplitsAndRetentionDeletesParents(t *testing.T) {
	t.Parallel()
	store, c, items := openDirectory(t), startCluster(t, 1, 3), make(itemSet, 400)
	c.requireSuccess("table", "create", "orders", "--partitions", "2")
	orders := c.newTableClient("orders")
	items.changeItems(t, orders, 1, 4<<10)
	unsplit, unsplitItems := c.createBackup(store.url, "--table", "orders"), slices.Clone(items)

	// Partition 0 has the record of the jobs. Its children are 2 and 3, and those of 2 are 6 and 7.
	c.requireSuccess("partition", "split", "0", "--table", "orders")
	c.requireSuccess("partition", "split", "2", "--table", "orders")
	items.changeItems(t, orders, 7, 64)
	c.createBackup(store.url, "--table", "orders")
	items.changeItems(t, orders, 50, 0)
	if job := c.createBackup(store.url, "--table", "orders"); job.TransferredBytes > unsplit.TransferredBytes/50 {
		t.Errorf("the second backup of the children has %d bytes, and a full one %d", job.TransferredBytes, unsplit.TransferredBytes)
	}
	c.requireSuccess("backup", "verify", store.url)
	c.requireRestoredItems(store.url, "unsplit", unsplitItems, "--backup", unsplit.BackupID)
	testutil.RequireValue(t, "the leaves from the first backup", c.listLeaves("unsplit"), "[0 1]")

	tableID, _, _ := strings.Cut(unsplit.BackupID, "-")
	var newest jobOutput
	c.WaitUntil(timeout, "retention has deleted the parent's directory", func() error {
		newest = c.createBackup(store.url, "--table", "orders", "--keep", "1s")
		_, err := os.Stat(filepath.Join(strings.TrimPrefix(store.url, "file://"), "tables", tableID, "0"))
		if !errors.Is(err, os.ErrNotExist) {
			return errors.Join(err, errors.New("it exists"))
		}
		return nil
	})
	c.requireRestoredItems(store.url, "restored", items, "--backup", newest.BackupID)
	testutil.RequireValue(t, "the leaves from the last backup", c.listLeaves("restored"), "[6 7 3 1]")

	c.requireSuccess("partition", "split", "6", "--table", "restored")
	second := openDirectory(t)
	c.createBackup(second.url, "--table", "restored")
	c.requireRestoredItems(second.url, "again", items)
}

// The table splits while the cut of partition 0 reads its list of objects. The job must take another cut, and must end although
// an operator keeps asking for splits and each upload of a child waits for the next one.
func TestBackupEndsDespiteSplitsDuringItsCutAndUploads(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 400)
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	items.changeItems(t, c.newTableClient("orders"), 1, 1<<10)
	var hasCheckpoint, isHeld atomic.Bool
	var splitOnce sync.Once
	server.setHook(func(method, key string) s3Error {
		switch {
		case method == http.MethodPut && strings.Contains(key, "/manifests/"):
			hasCheckpoint.Store(true)
		case method == http.MethodGet && strings.Contains(key, "/0/") && hasCheckpoint.Load():
			splitOnce.Do(func() { c.requestSplit("orders", 0) })
		case method == http.MethodPut && strings.Contains(key, "/tables/") && !isHeld.Load():
			var index uint32
			if _, err := fmt.Sscan(filepath.Base(filepath.Dir(key)), &index); err == nil && index > 0 {
				isHeld.CompareAndSwap(false, strings.Contains(c.requestSplit("orders", index), "a backup"))
			}
		}
		return s3Error{}
	})
	url := server.makeURL("repository")
	job := c.createBackup(url, "--table", "orders")
	testutil.RequireValue(t, "whether the backup has delayed a split", isHeld.Load(), true)
	if count := readSummary(t, url, job.BackupID).Backup.PartitionCount; count < 2 {
		t.Errorf("the backup has %d partition, expected the children", count)
	}
	server.clearHook()
	c.requireRestoredItems(url, "restored", items)
	c.requireSuccess("table", "split", "orders", "--partitions", "16")
}

// requestSplit returns once the partition is split, or returns why the split waits for a backup.
func (c *cluster) requestSplit(table string, index uint32) (blocker string) {
	request := &keelsonv1.SplitPartitionRequest{Table: table, Partition: index}
	for isWaiting := true; isWaiting; isWaiting = wait.Sleep(c.t.Context(), 20*time.Millisecond) {
		response, err := c.client.GetAdmin().SplitPartition(c.t.Context(), request)
		if err == nil && (response.Complete || strings.Contains(response.Blocker, "a backup")) {
			return response.Blocker
		}
	}
	return ""
}

func TestCutsOfGrowingTableLoseAndRepeatNoMessage(t *testing.T) {
	t.Parallel()
	store, c := openDirectory(t), startCluster(t, 1, 3)
	r := &relay{t: t, keysByHop: map[hop][]string{}}
	r.startWorker(c)
	for token := range tokenCount {
		callHop(c, hop{Token: token})
	}
	var growth errgroup.Group
	growth.Go(func() error {
		_, err := c.runCommand("table", "split", "default", "--partitions", fmt.Sprint(2*partitionCount))
		return err
	})
	var backups []jobOutput
	for range 2 {
		r.waitForDeliveries(tokenCount)
		backups = append(backups, c.createBackup(store.url))
	}
	testutil.RequireNoError(t, growth.Wait())
	backups = append(backups, c.createBackup(store.url))
	c.requireSuccess("table", "pause-workflows", "default")
	for _, backup := range backups {
		c.requireSuccess("backup", "restore", store.url, "--backup", backup.BackupID, "--table", backup.BackupID)
		r.resumeAndCheck(c, backup.BackupID, nil)
	}
}
