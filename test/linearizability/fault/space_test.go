package fault_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// spaceTimeout is the time in which the space of deleted data must return.
const spaceTimeout = time.Minute

func measureFiles(paths []string) (sizeBytes int64) {
	for _, path := range paths {
		// The node may have deleted the file.
		if info, err := os.Stat(path); err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

// waitForSpace waits until the files of each node that match pattern have at most maxBytes.
func waitForSpace(cluster *harness.Cluster, maxBytesByPattern map[string]int64) {
	cluster.WaitUntil(spaceTimeout, "the space has returned", func() error {
		for _, node := range cluster.ListNodes() {
			for pattern, maxBytes := range maxBytesByPattern {
				if sizeBytes := measureFiles(node.ListDataFiles(pattern)); sizeBytes > maxBytes {
					return fmt.Errorf("the files %s of %s have %d bytes, expected at most %d", pattern, node, sizeBytes, maxBytes)
				}
			}
		}
		return nil
	})
}

func waitForReserve(cluster *harness.Cluster, node *harness.Process, minBytes int64) {
	cluster.WaitUntil(harness.RecoveryTimeout, "the node holds a reserve for its data", func() error {
		if sizeBytes := measureFiles(node.ListDataFiles("BALLAST-reserve")); sizeBytes < minBytes {
			return fmt.Errorf("%s holds %d bytes", node, sizeBytes)
		}
		return nil
	})
}

func (d dataset) deleteItems(t *testing.T, store *client.Client) {
	t.Helper()
	d.visitItems(t, func(ctx context.Context, key string, _ []byte) error { return store.Delete(ctx, key, "") })
}

// While a node is down, the others keep their logs, which become spare segments afterwards.
func TestSpaceOfDeletedItemsAndOfTheLogReturnsOnQuietCluster(t *testing.T) {
	const segmentBytes, ballastBytes = 8 << 20, 8 << 20
	cluster := startCluster(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 4}, NodeFlags: []string{"--log-retention", "64MiB"}})
	store, data, node := cluster.NewClient(), dataset{"deleted", 48 << 20}, cluster.ListNodes()[0]
	cluster.Kill(node)
	data.writeItems(t, store)
	cluster.StartProcesses(node)
	cluster.WaitUntilHealthy()
	dataset{"later", 8 << 20}.writeItems(t, store)
	data.deleteItems(t, store)
	dataset{"later", 8 << 20}.deleteItems(t, store)
	waitForSpace(cluster, map[string]int64{"*.run": 1 << 20, "*": ballastBytes + 3*segmentBytes + 2<<20})
}

func TestSpaceOfDroppedTableReturns(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, NodeFlags: []string{"--log-retention", "8MiB"}})
	store := cluster.NewClient()
	_, err := store.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Name: "dropped", PartitionCount: 4})
	testutil.RequireNoError(t, err)
	dataset{"dropped", 16 << 20}.writeItems(t, store.SelectTable("dropped"))
	cluster.WaitUntil(harness.RecoveryTimeout, "the table is dropped", func() error {
		_, err := store.GetAdmin().DropTable(t.Context(), &keelsonv1.DropTableRequest{Table: "dropped"})
		return err
	})
	waitForSpace(cluster, map[string]int64{"*.run": 64 << 10})
}

func TestDeletesSucceedAndFreeSpaceOnFullDisks(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true, NodeFlags: []string{"--log-retention", "8MiB"}})
	store, data := cluster.NewClient(), dataset{"full", 16 << 20}
	data.writeItems(t, store)
	for _, node := range cluster.ListNodes() {
		node.Disk.SetFull(true)
	}
	cluster.WaitUntil(harness.RecoveryTimeout, "every node reports its full disk", func() error {
		for _, node := range cluster.ListNodes() {
			if readMetric(cluster, node, "keelson_disk_full") != 1 {
				return fmt.Errorf("%s does not", node)
			}
		}
		return nil
	})
	_, err := store.Write(newContext(t, refusalTimeout), client.Write{PartitionKey: "mixed", Mutations: []client.Mutation{client.Delete("a"), client.Put("b", nil)}})
	if !errors.Is(err, client.ErrResourceExhausted) {
		t.Fatalf("a write with a put returned %v, expected %v", err, client.ErrResourceExhausted)
	}
	data.deleteItems(t, store)
	waitForSpace(cluster, map[string]int64{"*.run": 1 << 20})
}

func fillDisk(cluster *harness.Cluster, node *harness.Process) {
	node.Disk.SetFull(true)
	cluster.WaitUntil(harness.RecoveryTimeout, "the node reports its full disk", func() error {
		if readMetric(cluster, node, "keelson_disk_full") != 1 {
			return fmt.Errorf("%s does not", node)
		}
		return nil
	})
}

// The disk has room for the data once, and not twice. Each copy that fills it is cancelled, which frees its space again.
func TestQuarantinedStoreMakesRoomForItsOwnRepair(t *testing.T) {
	const dataBytes, spareBytes, reserveBytes = 128 << 20, 80 << 20, 1 << 30
	cluster := startCluster(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 4}, DiskFaults: true, NodeFlags: []string{"--log-retention", "8MiB"},
	})
	store, data, nodes := cluster.NewClient(), dataset{"quarantined", dataBytes}, cluster.ListNodes()
	data.writeItems(t, store)
	holder := nodes[0]
	cluster.Kill(holder)
	cluster.FlipBit(holder.ListDataFiles("*.wal")[0], 20)
	// A new store frees the WAL's ballast, which would add to spareBytes.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(holder.BackingDirectory, "BALLAST-wal")))
	// The capacity becomes the usage with this file, which is sparse.
	reservePath := filepath.Join(holder.BackingDirectory, "BALLAST-reserve")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(reservePath, nil, 0o600), os.Truncate(reservePath, reserveBytes+spareBytes)))
	holder.Disk.SetFull(true)
	testutil.RequireNoError(t, os.Remove(reservePath))
	cluster.StartProcesses(holder)
	cluster.WaitForLogText(spaceTimeout, holder, `"full":true`)
	cluster.WaitForStatus(spaceTimeout, "the store is deleted and replaced", func(status *keelsonv1.GetStatusResponse) bool {
		return status.QuarantinedCount+status.PartitionsUnderReplicated == 0
	})
	cluster.Kill(nodes[1])
	data.requireItems(t, store)
}

// The full voter misses more than its reserve and its ballast can hold.
func TestFailoverNeedsFullLaggingVoter(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	store, voters := cluster.NewClient(), cluster.ListVoters(0)
	primary, secondary, full := voters[0], voters[1], voters[2]
	deleted, missed := dataset{"deleted", 9 << 20}, dataset{"missed", 32 << 20}
	deleted.writeItems(t, store)
	waitForReserve(cluster, full, 8<<20)
	fillDisk(cluster, full)
	missed.writeItems(t, store)
	cluster.Kill(primary)
	cluster.WaitUntil(harness.RecoveryTimeout, "a delete succeeds", func() error { return store.Delete(newContext(t, refusalTimeout), "probe", "") })
	deleted.deleteItems(t, store)
	missed.requireItems(t, store)

	full.Disk.SetFull(false)
	cluster.StartProcesses(primary)
	cluster.WaitUntilHealthy()
	cluster.Kill(secondary)
	missed.requireItems(t, store)
}

// Another program takes the reserve when a flush and a merge need more than a ballast file.
func TestDeletesFreeSpaceBesideItemsThatStay(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	store, data := cluster.NewClient(), dataset{"deleted", 24 << 20}
	data.writeItems(t, store)
	dataset{"kept", 6 << 20}.writeItems(t, store)
	for _, node := range cluster.ListNodes() {
		waitForReserve(cluster, node, 20<<20)
		node.Disk.SetFull(true)
	}
	cluster.WaitUntil(harness.RecoveryTimeout, "a put is refused, and a delete succeeds", func() error {
		if _, err := store.Put(newContext(t, refusalTimeout), "probe", "", nil); !errors.Is(err, client.ErrResourceExhausted) {
			return errors.Join(errors.New("the put has another result"), err)
		}
		return store.Delete(newContext(t, refusalTimeout), "probe", "")
	})
	data.deleteItems(t, store)
	waitForSpace(cluster, map[string]int64{"*.run": 10 << 20})
}
