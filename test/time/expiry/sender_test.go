package expiry_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func (f fixture) waitUntilNoErasureIsPending(node *harness.Process) {
	f.WaitUntil(cleanupTimeout, "no erasure is pending", func() error {
		// A killed primary can save a suffix, which only the operator deletes.
		paths, _ := filepath.Glob(filepath.Join(node.BackingDirectory, "suffixes", "*")) // The pattern is valid.
		for _, path := range paths {
			_ = os.Remove(path) // The metric shows a file that remains.
		}
		if isPending, err := node.ReadMetric("keelson_erasure_pending"); err != nil || isPending != 0 {
			return errors.Join(err, errors.New("keelson_erasure_pending is not 0"))
		}
		return nil
	})
}

func TestPurgedMessageLeavesFilesOfItsSender(t *testing.T) {
	const partitionCount = 2
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 2, PartitionCount: partitionCount, ReplicaCount: 1, WorkerCount: 1},
		NodeFlags: []string{"--erasure-delay", "1s"},
	})
	f := fixture{cluster, t, cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))}
	senderPartition, key := layout.New(partitionCount).FindKey(freight.FeedID), "shipment"
	for layout.New(partitionCount).FindKey(key) == senderPartition {
		key += "x"
	}
	sender, receiver := f.FindPrimary(int(senderPartition)), f.FindPrimary(int(1-senderPartition))
	testutil.RequireValue(t, "whether one node has both partitions", sender == receiver, false)
	f.waitUntilNoErasureIsPending(sender)

	secret := rand.Text()
	line := fmt.Appendf(nil, "{\"shipment_id\": %q, \"location\": %q}\n", key, secret)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.Directory, freight.FeedFileName), line, 0o600))
	f.WaitUntil(cleanupTimeout, "the message has run", func() error {
		if page, err := f.store.Scan(t.Context(), key, client.ScanOptions{}); err != nil || len(page.Items) == 0 {
			return errors.Join(err, errors.New("the shipment has no item"))
		}
		return nil
	})
	f.runCommand("purge", key, "--yes")
	f.WaitUntil(cleanupTimeout, "the receiver has erased the message", func() error { return checkErasure(receiver, secret) })
	f.waitUntilNoErasureIsPending(sender)
	testutil.RequireNoError(t, checkErasure(sender, secret))
}

func TestErasureIsPendingWhileNodeRetainsData(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 1, PartitionCount: 1, ReplicaCount: 1}, NodeFlags: []string{"--erasure-delay", "1s"},
	})
	f, node := fixture{Cluster: cluster, t: t}, cluster.ListNodes()[0]
	storePath := filepath.Dir(filepath.Dir(node.ListStoreFiles("MANIFEST-A")[0]))
	for _, path := range []string{
		filepath.Join(node.BackingDirectory, "suffixes", "0000000100000000-1-2-3"),
		filepath.Join(node.BackingDirectory, "store-0000000000000001"),
		filepath.Join(storePath, "unmigrated"),
	} {
		f.waitUntilNoErasureIsPending(node)
		testutil.RequireNoError(t, os.MkdirAll(path, 0o700))
		isPending, err := node.ReadMetric("keelson_erasure_pending")
		testutil.RequireNoError(t, errors.Join(err, os.Remove(path)))
		testutil.RequireValue(t, "keelson_erasure_pending beside "+path, isPending, 1)
	}
}

func checkErasure(node *harness.Process, secret string) error {
	if paths := listNodeFilesWith(node, "*", secret); len(paths) > 0 {
		return fmt.Errorf("the files %q hold the message", paths)
	}
	return nil
}
