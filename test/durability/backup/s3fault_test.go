package backup_test

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestUnorderedListingRestoresNewestBackup(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	url := server.makeURL("repository")
	server.listsDescending.Store(true)
	for range 3 {
		items.changeItems(t, c.client, 1, 64)
		c.createBackup(url)
	}
	c.requireRestoredItems(url, "restored", items)
	time.Sleep(time.Second)
	c.createBackup(url, "--keep", "1s")
	testutil.RequireValue(t, "the kept backups", len(server.listKeys("repository/backups/")), 1)
	c.requireSuccess("backup", "verify", url)
}

func TestResponseWithoutLengthIsNoDamage(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 200)
	server.omitsLength.Store(true)
	items.changeItems(t, c.client, 1, 1024)
	c.createBackup(server.makeURL("repository"))
	c.requireRestoredItems(server.makeURL("repository"), "restored", items)
}

func TestConflictOfConditionalWriteIsRetried(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	var refusedKeys sync.Map
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && !strings.Contains(key, "/tables/") && !strings.Contains(key, "/pins/") {
			if _, wasRefused := refusedKeys.LoadOrStore(key, true); !wasRefused {
				return s3Error{http.StatusConflict, "ConditionalRequestConflict"}
			}
		}
		return s3Error{}
	})
	items.changeItems(t, c.client, 1, 64)
	c.createBackup(server.makeURL("repository"))
	c.requireRestoredItems(server.makeURL("repository"), "restored", items)
}

func TestCompleteRestoreSucceedsDespiteFailedCleanup(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 64)
	c.createBackup(url)
	var deleteCount atomic.Int64
	server.setHook(func(method, _ string) s3Error {
		if method == http.MethodDelete && deleteCount.Add(1) <= 3 {
			return accessDenied
		}
		return s3Error{}
	})
	c.requireRestoredItems(url, "retried", items)
	testutil.RequireValue(t, "the pins after the retries", len(server.listKeys("repository/pins/")), 0)

	// The cancellation ends the retries, like their timeout.
	server.setHook(func(method, _ string) s3Error {
		if method != http.MethodDelete {
			return s3Error{}
		}
		_, _ = c.runCommand("backup", "cancel", "--table", "cancelled") // The next attempt repeats it.
		return accessDenied
	})
	c.requireRestoredItems(url, "cancelled", items)
}

func TestRestoreSucceedsIfRepositoryIsLostOnceTableServes(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	items.changeItems(t, c.client, 1, 64)
	c.createBackup(server.makeURL("repository"))
	server.setHook(func(method, _ string) s3Error {
		if method != http.MethodDelete {
			return s3Error{}
		}
		server.deleteObject("repository/keelson-repository")
		return accessDenied
	})
	c.requireRestoredItems(server.makeURL("repository"), "restored", items)
}

func TestListOmitsBackupThatExpiresMeanwhile(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	expiredID, keptID := c.createBackup(url).BackupID, c.createBackup(url).BackupID
	server.setHook(func(_, key string) s3Error {
		if key == "repository/backups/"+expiredID {
			server.deleteObject(key)
		}
		return s3Error{}
	})
	if output := c.requireSuccess("backup", "list", url); strings.Contains(output, expiredID) || !strings.Contains(output, keptID) {
		t.Fatalf("the list is %q, expected only backup %s", output, keptID)
	}
}

func TestVerificationOfBackupThatExpiresReportsNoDamage(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	backupID := c.createBackup(url).BackupID
	server.setHook(func(_, key string) s3Error {
		if strings.Contains(key, "/3/") {
			server.deleteObject("repository/backups/" + backupID)
			server.deleteObject(key)
		}
		return s3Error{}
	})
	c.requireFailure("has no backup "+backupID, "backup", "verify", url)
}

func TestUnreadableSummaryStopsNoOtherTable(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	summaryKey := "repository/backups/" + c.createBackup(url, "--table", "orders").BackupID
	for _, failure := range []s3Error{truncatedBody, accessDenied} {
		server.failReads(summaryKey, failure)
		c.requireSuccess("backup", "verify", url, "--backup", c.createBackup(url, "--keep", "1s").BackupID)
	}
	server.refuseRequests(http.MethodGet, "repository/progress/")
	c.createBackup(url)
}

func TestBackupReplacesUnreadableObjectOfItsParent(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 200)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	chunkKey := server.findLargestKey("repository/tables/")
	var readCount atomic.Int64
	server.setHook(func(_, key string) s3Error {
		if key == chunkKey && readCount.Add(1) <= 4 {
			return truncatedBody
		}
		return s3Error{}
	})
	c.requireRestoredItems(url, "retried", items)

	server.failReads(chunkKey, truncatedBody)
	c.requireFailure("is unreadable", "backup", "verify", url)
	c.createBackup(url)
	c.requireRestoredItems(url, "repaired", items)
}

func TestCommandsSurviveInterruptedResponses(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 64)
	c.createBackup(url)
	for table, interruptedKey := range map[string]string{"listing": "", "header": "repository/keelson-repository"} {
		var requestCount atomic.Int64
		server.setHook(func(_, key string) s3Error {
			// A restore lists the backups first, and then the claims.
			if key == interruptedKey && slices.Contains([]int64{1, 3}, requestCount.Add(1)) {
				return truncatedBody
			}
			return s3Error{}
		})
		c.requireRestoredItems(url, table, items)
	}
}
