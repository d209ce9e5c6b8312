package backup_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The creation of an earlier command reaches the manager after the next command has found the name free.
func TestRestoreContinuesTableOfDelayedCreation(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 64)
	backupID := c.createBackup(url).BackupID
	blocking, stopBlocking := context.WithCancel(t.Context())
	defer stopBlocking()
	var isBlocked atomic.Bool
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/pins/") {
			isBlocked.Store(true)
			<-blocking.Done()
		}
		return s3Error{}
	})
	result := make(chan error, 1)
	go func() {
		_, err := c.runCommand("backup", "restore", url, "--table", "restored")
		result <- err
	}()
	testutil.WaitUntil(t, timeout, "the restore writes its pin", isBlocked.Load)
	harness.CreateTable(c.Cluster, &keelsonv1.CreateTableRequest{
		Name: "restored", PartitionCount: partitionCount,
		Settings: &keelsonv1.TableSettings{Restoring: true, WorkflowsPaused: true, Origin: &keelsonv1.TableOrigin{BackupId: backupID}},
	})
	stopBlocking()
	testutil.RequireNoError(t, <-result)
	items.requireItems(t, c.newTableClient("restored"))
}
