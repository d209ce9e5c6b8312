package expiry_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestPurgedBytesLeaveFullDisk(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape:      devcluster.Shape{ManagerCount: 1, NodeCount: 1, PartitionCount: 1, ReplicaCount: 1},
		DiskFaults: true, NodeFlags: []string{"--log-retention", "1MiB", "--erasure-delay", "1s"},
	})
	f := fixture{cluster, t, cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))}
	node, secret := f.ListNodes()[0], rand.Text()
	f.writeItems("other", client.Put("kept", nil))
	f.writeItems("customer", client.Put("", []byte(secret)))
	f.flushStores(secret)
	f.waitUntilNoErasureIsPending(node)
	f.writeItems("customer", client.Put("logged", []byte(secret)))
	node.Disk.SetFull(true)
	f.WaitUntil(cleanupTimeout, "the disk is full, and accepts a delete", func() error {
		if isFull, err := node.ReadMetric("keelson_disk_full"); isFull != 1 {
			return errors.Join(err, errors.New("keelson_disk_full is not 1"))
		}
		return f.store.Delete(t.Context(), "probe", "")
	})
	f.runCommand("purge", "customer", "--yes")
	f.waitForErasure("*", secret)
}
