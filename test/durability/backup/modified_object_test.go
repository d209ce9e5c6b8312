package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestScheduledBackupOfLargeTableReplacesModifiedObjects(t *testing.T) {
	t.Parallel()
	const damagedCount = 32
	store, c := openDirectory(t), startCluster(t, 1, 3)
	c.requireSuccess("table", "create", "orders", "--partitions", fmt.Sprint(damagedCount), "--replicas", "1")
	make(itemSet, 2048).changeItems(t, c.newTableClient("orders"), 1, 64<<10)
	tableID, _, _ := strings.Cut(c.createBackup(store.url, "--table", "orders").BackupID, "-")
	for index := range damagedCount {
		chunk := store.listObjects(t, fmt.Sprintf("tables/%s/%d/", tableID, index))[0]
		path := filepath.Join(strings.TrimPrefix(store.url, "file://"), chunk.Key)
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		modificationTime := chunk.ModTime
		if index%2 == 0 {
			content = content[:len(content)-1]
		} else {
			content[len(content)/2] ^= 1
			modificationTime = modificationTime.Add(time.Second)
		}
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, modificationTime))
	}
	c.requireSuccess("backup", "schedule", store.url, "--table", "orders")
	c.waitForJob("orders", "of the schedule succeeds", func(job *keelsonv1.BackupJob) bool { return job.Number == 2 && hasSucceeded(job) })
	c.requireSuccess("backup", "verify", store.url)
}

func TestIntactObjectsWithNewTimesAreNotUploadedAgain(t *testing.T) {
	t.Parallel()
	store, c, items := openDirectory(t), startCluster(t, 1, 3), make(itemSet, 200)
	items.changeItems(t, c.client, 1, 4096)
	full := c.createBackup(store.url)
	copyDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(copyDirectory, os.DirFS(strings.TrimPrefix(store.url, "file://"))))
	if incremental := c.createBackup("file://" + copyDirectory); incremental.TransferredBytes*20 > full.TransferredBytes {
		t.Fatalf("backup %+v does not continue %+v", incremental, full)
	}
	c.requireRestoredItems("file://"+copyDirectory, "restored", items)
}
