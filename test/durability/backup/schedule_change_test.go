package backup_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestChangeOfScheduleAppliesToRunningJob(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	// The summary is stored after the job's last commit before its retention.
	for prefix, blockedDirectory := range map[string]string{"unscheduled": "/backups/", "longer": "/backups/", "early": "/manifests/"} {
		url := server.makeURL(prefix)
		keptID := c.createBackup(url).BackupID
		time.Sleep(1100 * time.Millisecond)
		blocking, stopBlocking := context.WithCancel(t.Context())
		var isBlocked atomic.Bool
		server.setHook(func(method, key string) s3Error {
			if method == http.MethodPut && strings.HasPrefix(key, prefix+"/") && strings.Contains(key, blockedDirectory) {
				isBlocked.Store(true)
				<-blocking.Done()
			}
			return s3Error{}
		})
		c.requireSuccess("backup", "schedule", url, "--keep", "1s")
		testutil.WaitUntil(t, timeout, "the scheduled job runs", isBlocked.Load)
		if prefix == "longer" {
			c.requireSuccess("backup", "schedule", url, "--keep", "7d")
		} else {
			c.requireSuccess("backup", "unschedule")
		}
		stopBlocking()
		c.waitForJob("default", "succeeds", hasSucceeded)
		c.requireSuccess("backup", "verify", url, "--backup", keptID)
	}
}
