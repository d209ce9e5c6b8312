// Package backup_test backs up and restores tables of real clusters.
package backup_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	timeout        = 2 * time.Minute
	partitionCount = 8
	accessKeyID    = "test-access-key"
	secretKey      = "test-secret-key"
)

func TestMain(m *testing.M) {
	// The nodes inherit these, so they look for credentials nowhere else.
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKeyID, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	harness.MainWithRelease(m)
}

// cluster is a harness.Cluster with a client of the table "default".
type cluster struct {
	*harness.Cluster
	t      *testing.T
	client *client.Client
}

func startCluster(t *testing.T, managerCount, nodeCount int, nodeFlags ...string) *cluster {
	started := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: managerCount, NodeCount: nodeCount, PartitionCount: partitionCount}, NodeFlags: nodeFlags,
	})
	c := &cluster{Cluster: started, t: t}
	c.client = c.newTableClient("default")
	return c
}

func (c *cluster) newTableClient(table string) *client.Client {
	return c.NewClient(client.WithDefaultTimeout(timeout), client.WithTable(table))
}

func (c *cluster) runCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	return c.RunCommand(ctx, append(slices.Clip(arguments), "--timeout", timeout.String())...)
}

func (c *cluster) requireSuccess(arguments ...string) string {
	c.t.Helper()
	output, err := c.runCommand(arguments...)
	testutil.RequireNoError(c.t, err)
	return output
}

func (c *cluster) requireFailure(expectedText string, arguments ...string) {
	c.t.Helper()
	if _, err := c.runCommand(arguments...); err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("%q returned %v, expected an error with %q", arguments, err, expectedText)
	}
}

type jobOutput struct {
	BackupID         string `json:"backup_id"`
	TransferredBytes int    `json:"transferred_bytes"`
}

func (c *cluster) createBackup(arguments ...string) jobOutput {
	c.t.Helper()
	var output struct{ Job jobOutput }
	text := c.requireSuccess(append([]string{"backup", "create", "--json"}, arguments...)...)
	testutil.RequireNoError(c.t, json.Unmarshal([]byte(text), &output))
	return output.Job
}

// waitForJob waits until the latest job of a table satisfies condition.
func (c *cluster) waitForJob(table, expectation string, condition func(*keelsonv1.BackupJob) bool) {
	c.t.Helper()
	c.WaitUntil(timeout, "the job "+expectation, func() error {
		status, err := c.client.GetAdmin().GetBackupStatus(c.t.Context(), &keelsonv1.GetBackupStatusRequest{Table: table})
		if err == nil && (len(status.Jobs) == 0 || !condition(status.Jobs[len(status.Jobs)-1])) {
			return fmt.Errorf("the status is {%v}", status)
		}
		return err
	})
}

func hasSucceeded(job *keelsonv1.BackupJob) bool {
	return job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_SUCCEEDED && job.Error == ""
}

// runConcurrently calls action with each index below count.
func runConcurrently(t *testing.T, count int, action func(index int) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count {
		group.Go(func() error { return action(index) })
	}
	testutil.RequireNoError(t, group.Wait())
}

// itemSet holds the expected items of the partition keys item-0, item-1 and so on.
type itemSet []client.Item

func formatItemKey(index int) string { return fmt.Sprint("item-", index) }

// changeItems gives every stride-th item an incompressible value of valueBytes, or deletes it if that is 0.
func (s itemSet) changeItems(t *testing.T, c *client.Client, stride, valueBytes int) {
	t.Helper()
	runConcurrently(t, len(s)/stride, func(index int) (err error) {
		index *= stride
		if s[index] = (client.Item{}); valueBytes == 0 {
			return c.Delete(t.Context(), formatItemKey(index), "")
		}
		for range valueBytes / 8 {
			s[index].Value = binary.BigEndian.AppendUint64(s[index].Value, rand.Uint64())
		}
		s[index].Version, err = c.Put(t.Context(), formatItemKey(index), "", s[index].Value)
		return err
	})
}

func (s itemSet) requireItems(t *testing.T, c *client.Client) {
	t.Helper()
	runConcurrently(t, len(s), func(index int) error {
		item, err := c.Get(t.Context(), formatItemKey(index), "")
		if expected := s[index]; err == nil && (item.Version != expected.Version || !bytes.Equal(item.Value, expected.Value)) {
			return fmt.Errorf("item %d is %.8x at version %d, expected %.8x at version %d",
				index, item.Value, item.Version, expected.Value, expected.Version)
		}
		return err
	})
}

// requireRestoredItems restores table from url, and compares it with expected.
func (c *cluster) requireRestoredItems(url, table string, expected itemSet, flags ...string) {
	c.t.Helper()
	c.requireSuccess(append([]string{"backup", "restore", url, "--table", table}, flags...)...)
	expected.requireItems(c.t, c.newTableClient(table))
}

// objectStore is a repository's URL, and direct access to its objects.
type objectStore struct {
	url    string
	bucket *blob.Bucket
}

func openDirectory(t *testing.T) objectStore {
	directory := t.TempDir()
	bucket, err := fileblob.OpenBucket(directory, &fileblob.Options{NoTempDir: true, Metadata: fileblob.MetadataDontWrite})
	testutil.RequireNoError(t, err)
	return objectStore{"file://" + directory, bucket}
}

// listObjects returns the objects below prefix, largest first.
func (s objectStore) listObjects(t *testing.T, prefix string) []*blob.ListObject {
	t.Helper()
	const maxObjectCount = 1000
	objects, _, err := s.bucket.ListPage(t.Context(), blob.FirstPageToken, maxObjectCount, &blob.ListOptions{Prefix: prefix})
	testutil.RequireNoError(t, err)
	slices.SortFunc(objects, func(a, b *blob.ListObject) int { return cmp.Compare(b.Size, a.Size) })
	return objects
}
