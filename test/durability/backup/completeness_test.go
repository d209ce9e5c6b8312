package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestBackupToCopyOfRepositoryJoinsNoJobOfOriginal(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	originalURL, copyURL := server.makeURL("original"), server.makeURL("copy")
	c.createBackup(originalURL)
	server.copyObjects("original/", "copy/")
	items.changeItems(t, c.client, 1, 64)
	server.refuseRequests(http.MethodPut, "original/tables/")
	c.requireSuccess("backup", "schedule", originalURL)
	response, err := c.client.GetAdmin().CreateBackup(t.Context(), &keelsonv1.CreateBackupRequest{Location: &keelsonv1.BackupLocation{Url: copyURL}})
	if err != nil || response.Job.Url != copyURL || !response.Job.Queued {
		t.Fatalf("the request for %s has joined job {%v}: %v", copyURL, response.GetJob(), err)
	}
	server.clearHook()
	c.createBackup(copyURL)
	c.requireRestoredItems(copyURL, "restored", items)
}

func TestBackupReplacesDamagedObjectOfItsParent(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 200)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 1024)
	tableID, _, _ := strings.Cut(c.createBackup(url).BackupID, "-")
	server.flipBit(server.findLargestKey("repository/tables/" + tableID + "/1/"))
	c.createBackup(url)
	c.requireRestoredItems(url, "requested", items)

	server.flipBit(server.findLargestKey("repository/tables/" + tableID + "/2/"))
	c.requireSuccess("backup", "schedule", url)
	c.waitForJob("default", "of the schedule succeeds", func(job *keelsonv1.BackupJob) bool { return job.Number == 3 && hasSucceeded(job) })
	c.requireRestoredItems(url, "scheduled", items)
}

func TestRetentionKeepsLastRestorableBackup(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 200)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	intactKeys := server.listKeys("")
	// The server acknowledges every later chunk, and returns other bytes.
	server.setHook(func(_, key string) s3Error {
		if size := len(server.getObject(key)); size > 4096 && !slices.Contains(intactKeys, key) {
			server.putObject(key, make([]byte, size), false)
		}
		return s3Error{}
	})
	time.Sleep(time.Second)
	c.requireSuccess("backup", "create", url, "--full", "--keep", "1s", "--wait=false")
	c.waitForJob("default", "ends or names the damage", func(job *keelsonv1.BackupJob) bool {
		return hasSucceeded(job) || strings.Contains(job.Error, "is damaged")
	})
	c.requireRestoredItems(url, "restored", items)
}

func TestSelectionConsidersOnlyTheNamedTable(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	firstID := c.createBackup(url).BackupID
	t.Run("NoBackup", func(t *testing.T) {
		c := &cluster{c.Cluster, t, c.client}
		c.requireFailure(`no backup of table "orders"`, "backup", "verify", url, "--table", "orders")
		c.requireFailure(`no backup of table "orders"`, "backup", "verify", url, "--table", "orders", "--backup", firstID)
	})
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	c.createBackup(url, "--table", "orders")
	server.flipBit("repository/backups/" + c.createBackup(url).BackupID)
	c.requireSuccess("backup", "verify", url, "--table", "orders")
	c.requireFailure("select another with --backup", "backup", "verify", url, "--table", "default")
	c.requireSuccess("table", "drop", "orders", "--yes")
	c.requireSuccess("backup", "restore", url, "--table", "orders")
}

func TestRestoreRefillsRolledBackPartition(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 200)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 1024)
	tableID, _, _ := strings.Cut(c.createBackup(url).BackupID, "-")
	c.requireSuccess("table", "drop", "default", "--yes")
	var refusedKeys sync.Map
	findChunk := func(index int) string {
		return server.findLargestKey(fmt.Sprintf("repository/tables/%s/%d/", tableID, index))
	}
	for index := range partitionCount {
		refusedKeys.Store(findChunk(index), true)
	}
	server.setHook(func(_, key string) s3Error {
		if _, isRefused := refusedKeys.Load(key); isRefused {
			return accessDenied
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "restore", url, "--replicas", "1", "--wait=false")
	c.WaitUntilHealthy()
	c.waitForJob("default", "retries a read", func(job *keelsonv1.BackupJob) bool { return job.Error != "" })
	c.requireFailure("is being restored", "partition", "discard-lost", "0", "--yes")
	index := 1
	for c.FindPrimary(index) == c.FindPrimary(0) {
		index++
	}
	node := c.FindPrimary(index)

	// No other process learns of the entries that the rollback undoes, so none detects it.
	c.Kill(c.ListManagers()...)
	c.Pause(node)
	var snapshot string
	c.WaitUntil(timeout, "the directory is copied", func() error { // The pause takes effect after a delay.
		snapshot = t.TempDir()
		return os.CopyFS(snapshot, os.DirFS(node.BackingDirectory))
	})
	c.Resume(node)
	refusedKeys.Delete(findChunk(index))
	c.waitForJob("default", "has filled one partition", func(job *keelsonv1.BackupJob) bool { return job.Progress > 0 })
	c.Kill(node)
	c.RollBackData(node, snapshot)
	c.StartProcesses(append(c.ListManagers(), node)...)
	c.WaitUntilHealthy()
	server.clearHook()
	c.waitForJob("default", "succeeds", hasSucceeded)
	items.requireItems(t, c.newTableClient("default"))
}

func TestExpiredItemStaysAbsentInClusterWithEarlierTime(t *testing.T) {
	t.Parallel()
	store, c := openDirectory(t), startCluster(t, 1, 3)
	// The chunks of these items are large enough to be restored as extents, and to be inherited.
	items := make(itemSet, 400)
	items.changeItems(t, c.client, 1, 8<<10)
	putItem := func(key string, expireTime time.Time) {
		mutation := client.PutWithExpireTime("", []byte("value"), expireTime)
		_, err := c.client.Write(t.Context(), client.Write{PartitionKey: key, Mutations: []client.Mutation{mutation}})
		testutil.RequireNoError(t, err)
	}
	expireTime := time.Now().Add(3 * time.Second)
	putItem("in-chunk", expireTime)
	putItem("in-log", time.Time{})
	putItem("unexpired", expireTime.Add(time.Hour))
	c.createBackup(store.url)
	putItem("in-log", expireTime)
	checkItems := func(table *client.Client) (err error) {
		for key, exists := range map[string]bool{"in-chunk": false, "in-log": false, "unexpired": true} {
			if item, readErr := table.Get(t.Context(), key, ""); readErr != nil || (item.Version != 0) != exists {
				err = errors.Join(err, readErr, fmt.Errorf("item %q is %+v, expected its existence to be %v", key, item, exists))
			}
		}
		return err
	}
	c.WaitUntil(timeout, "the items have expired", func() error { return checkItems(c.client) })
	c.createBackup(store.url)
	c.Kill(c.ListProcesses()...)

	earlierBinary := c.CopyBinaryWithClockOffset(harness.GetBinary(), -time.Hour)
	earlier := &cluster{t: t, Cluster: harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1},
		Configure: func(spec *devcluster.Spec) { spec.Binary = earlierBinary },
	})}
	earlier.requireRestoredItems(store.url, "restored", items)
	testutil.RequireNoError(t, checkItems(earlier.newTableClient("restored")))
}
