package backup_test

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestAdminAPIWithTLSKeepsExpiryAndPurge(t *testing.T) {
	t.Parallel()
	shape := devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 3}
	c := &cluster{Cluster: harness.Start(t, harness.Options{Shape: shape, TLS: true}), t: t}
	c.client = c.newTableClient("default")
	location := &keelsonv1.BackupLocation{Url: openDirectory(t).url}
	createBackup := func() {
		harness.CallAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.CreateBackup, &keelsonv1.CreateBackupRequest{
			Location: location,
		})
		c.waitForJob("default", "succeeds", hasSucceeded)
	}
	putItem := func(key string, expireTime time.Time) {
		mutation := client.PutWithExpireTime("", []byte("value"), expireTime)
		_, err := c.client.Write(t.Context(), client.Write{PartitionKey: key, Mutations: []client.Mutation{mutation}})
		testutil.RequireNoError(t, err)
	}
	expireTime := time.Now().Add(100 * time.Hour).Truncate(time.Second)
	putItem("in-chunk", expireTime)
	putItem("purged", time.Time{})
	createBackup()
	putItem("in-log", expireTime)
	putItem("expired", time.Now().Add(-time.Hour))
	_, err := c.client.Purge(t.Context(), &keelsonv1.PurgeRequest{PartitionKey: "purged"})
	testutil.RequireNoError(t, err)
	createBackup()

	harness.CallAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.RestoreBackup,
		&keelsonv1.RestoreBackupRequest{Location: location, Table: "restored"})
	c.waitForJob("restored", "succeeds", hasSucceeded)
	restored := c.newTableClient("restored")
	for key, exists := range map[string]bool{"in-chunk": true, "in-log": true, "expired": false, "purged": false} {
		item, err := restored.Get(t.Context(), key, "")
		if err != nil || (item.Version != 0) != exists || item.ExpireTime.Equal(expireTime) != exists {
			t.Errorf("item %q is %+v, expected its existence to be %v: %v", key, item, exists, err)
		}
	}
}
