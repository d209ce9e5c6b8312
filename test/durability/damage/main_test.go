// Package damage_test damages the applied data of real nodes: the files with their rows, and the manifests that list those.
package damage_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	// Each partition key has itemCount items of valueBytes, so that each item fills a block. The tests damage
	// the item in the middle, whose neighbours bound the damaged range.
	itemCount, damagedItem = 5, 2
	valueBytes             = 16 << 10
	// The first targetKeyCount of the keyCount partition keys are in files on every node.
	keyCount, targetKeyCount = 56, 24
	waitTimeout              = 90 * time.Second
)

func TestMain(m *testing.M) { harness.Main(m) }

// fixture is a cluster with incompressible data.
type fixture struct {
	*harness.Cluster
	t              *testing.T
	store          *client.Client
	partitionCount int
	storeIDs       map[string]string
}

func startFixture(t *testing.T, nodeCount, partitionCount int, hasDiskFaults bool) *fixture {
	t.Helper()
	t.Parallel()
	return startFixtureWith(t, harness.GetBinary(), nodeCount, partitionCount, hasDiskFaults)
}

func startFixtureWith(t *testing.T, binary string, nodeCount, partitionCount int, hasDiskFaults bool) *fixture {
	t.Helper()
	cluster := harness.Start(t, harness.Options{
		Shape:      devcluster.Shape{NodeCount: nodeCount, PartitionCount: partitionCount, ReplicaCount: min(nodeCount, 3)},
		DiskFaults: hasDiskFaults, NodeFlags: []string{"--log-retention", "8MiB"},
		Configure: func(spec *devcluster.Spec) { spec.Binary = binary },
	})
	f := &fixture{Cluster: cluster, t: t, store: cluster.NewClient(), partitionCount: partitionCount}
	for key := range keyCount {
		f.writeKey(key)
	}
	f.WaitUntilHealthy()
	f.storeIDs = f.ListStoreIDs()
	return f
}

func formatKey(key int) string { return fmt.Sprint("key-", key) }

func generateValue(key, item int) []byte {
	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(key), byte(item)}).Read(value) // It never fails.
	return value
}

func (f *fixture) writeKey(key int) {
	write := client.Write{PartitionKey: formatKey(key)}
	for item := range itemCount {
		write.Mutations = append(write.Mutations, client.Put(fmt.Sprint(item), generateValue(key, item)))
	}
	f.WaitUntil(waitTimeout, "a write succeeds", func() error {
		_, err := f.store.Write(f.t.Context(), write)
		return err
	})
}

// readItem fails the test at once for a wrong value.
func (f *fixture) readItem(ctx context.Context, key, item int) error {
	f.t.Helper()
	read, err := f.store.Get(ctx, formatKey(key), fmt.Sprint(item))
	if err == nil && !bytes.Equal(read.Value, generateValue(key, item)) {
		f.t.Fatalf("item %d of %s has a wrong value of %d bytes at version %d", item, formatKey(key), len(read.Value), read.Version)
	}
	return err
}

func (f *fixture) requireItem(key, item int) {
	f.t.Helper()
	f.WaitUntil(waitTimeout, fmt.Sprintf("item %d of %s is read", item, formatKey(key)), func() error { return f.readItem(f.t.Context(), key, item) })
}

func (f *fixture) requireKeys(excludedKeys ...int) {
	f.t.Helper()
	for key := range keyCount {
		for item := 0; item < itemCount && !slices.Contains(excludedKeys, key); item++ {
			f.requireItem(key, item)
		}
	}
}

func (f *fixture) findPartition(key int) int {
	return int(layout.New(uint32(f.partitionCount)).FindKey(formatKey(key)))
}

func (f *fixture) movePrimary(partition int, node *harness.Process) {
	f.t.Helper()
	f.WaitUntil(waitTimeout, fmt.Sprintf("%s is the primary of partition %d", node, partition), func() error {
		_, err := harness.TryAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.MovePrimary, &keelsonv1.MovePrimaryRequest{Partition: uint32(partition), Node: node.Name})
		return err
	})
}

// requireKeysOn reads all data from one node.
func (f *fixture) requireKeysOn(node *harness.Process, excludedKeys ...int) {
	f.t.Helper()
	for partition := range f.partitionCount {
		f.movePrimary(partition, node)
	}
	f.requireKeys(excludedKeys...)
}

type filePosition struct {
	path   string
	offset int64
}

// locateItem returns the position of each copy of the middle item of key.
func locateItem(node *harness.Process, key int) (positions []filePosition) {
	pattern := generateValue(key, damagedItem)[valueBytes/2:][:16]
	for _, path := range node.ListRowFiles() {
		// A merge may have deleted the file.
		content, _ := os.ReadFile(path)
		for end := len(content); ; {
			if end = bytes.LastIndex(content[:end], pattern); end < 0 {
				break
			}
			positions = append(positions, filePosition{path, int64(end)})
		}
	}
	return positions
}

// flipBitInItem damages the middle item of key on a node that is not running.
func (f *fixture) flipBitInItem(node *harness.Process, key int) {
	f.t.Helper()
	positions := locateItem(node, key)
	if len(positions) == 0 {
		f.t.Fatalf("no file of %s holds %s", node, formatKey(key))
	}
	for _, position := range positions {
		f.FlipBit(position.path, position.offset)
	}
}

// stopWithItem kills node at a time when a file holds the middle item of key, and returns locateItem.
func (f *fixture) stopWithItem(node *harness.Process, key int) []filePosition {
	f.t.Helper()
	f.waitForFlush(node)
	f.Kill(node)
	positions := locateItem(node, key)
	if len(positions) == 0 {
		f.t.Fatalf("no file of %s holds %s", node, formatKey(key))
	}
	return positions
}

// waitForFlush returns once the target keys are in files that the manifest lists. A flush that started after theirs
// proves that.
func (f *fixture) waitForFlush(node *harness.Process) {
	f.t.Helper()
	var firstCount float64
	f.WaitUntil(waitTimeout, node.Name+" has flushed the target keys", func() error {
		count, err := node.ReadMetric("keelson_checkpoints_total")
		if err == nil && firstCount == 0 {
			firstCount = count + 1
		}
		if err != nil || count <= firstCount {
			for key := targetKeyCount; key < keyCount; key += 4 {
				f.writeKey(key)
			}
			return errors.Join(err, errors.New("fewer than 2 checkpoints have ended"))
		}
		return nil
	})
}

func (f *fixture) requireSameStores() {
	f.t.Helper()
	for _, node := range f.ListNodes() {
		if bytes.Contains(node.ReadLog(), []byte(harness.StoreQuarantineLogText)) {
			f.t.Fatalf("%s has given up its whole store", node)
		}
	}
	if storeIDs := f.ListStoreIDs(); !maps.Equal(storeIDs, f.storeIDs) {
		f.t.Fatalf("the stores are %v, expected %v", storeIDs, f.storeIDs)
	}
}

func (f *fixture) waitForMetric(node *harness.Process, name string, isExpected func(float64) bool) {
	f.t.Helper()
	f.WaitUntil(waitTimeout, fmt.Sprintf("%s of %s has the expected value", name, node), func() error {
		value, err := node.ReadMetric(name)
		if err == nil && !isExpected(value) {
			return fmt.Errorf("it is %v", value)
		}
		return err
	})
}

func isZero(value float64) bool     { return value == 0 }
func isPositive(value float64) bool { return value > 0 }

// waitForRepair requires that node has reported damage, has repaired it, and has deleted the quarantined files.
func (f *fixture) waitForRepair(node *harness.Process) {
	f.t.Helper()
	f.requireSameStores()
	f.waitForMetric(node, "keelson_damaged_files_total", isPositive)
	f.waitForMetric(node, "keelson_quarantined_file_bytes", isZero)
	f.waitForMetric(node, "keelson_replicas_damaged", isZero)
	f.WaitUntilHealthy()
	if !bytes.Contains(node.ReadLog(), []byte("found a damaged file")) {
		f.t.Fatalf("%s has not logged the damage", node)
	}
}

// detectDamage reads the middle item of key from node, until node has found a damaged file.
func (f *fixture) detectDamage(node *harness.Process, key int) {
	f.t.Helper()
	f.WaitUntil(waitTimeout, node.Name+" finds the damage", func() error {
		request := &keelsonv1.MovePrimaryRequest{Partition: uint32(f.findPartition(key)), Node: node.Name}
		_, moveErr := harness.TryAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.MovePrimary, request)
		readErr := f.readItem(f.t.Context(), key, damagedItem)
		if !node.IsRunning() {
			f.t.Fatalf("%s has exited", node)
		}
		f.requireSameStores()
		if count, err := node.ReadMetric("keelson_damaged_files_total"); count == 0 {
			return errors.Join(errors.New("it has found none"), err, moveErr, readErr)
		}
		return nil
	})
}

func (f *fixture) waitForWarning(text string) {
	f.t.Helper()
	f.WaitForStatus(waitTimeout, "the status warns: "+text, func(status *keelsonv1.GetStatusResponse) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), text)
	})
}

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	var output string
	f.WaitUntil(waitTimeout, "the command succeeds", func() (err error) {
		output, err = f.RunCommand(f.t.Context(), arguments...)
		return err
	})
	return output
}

func findLargestFile(t *testing.T, node *harness.Process, pattern string) (path string, size int64) {
	t.Helper()
	for _, candidate := range node.ListStoreFiles(pattern) {
		info, err := os.Stat(candidate)
		testutil.RequireNoError(t, err)
		if info.Size() >= size {
			path = candidate
			size = info.Size()
		}
	}
	if path == "" {
		t.Fatalf("%s has no file that matches %s", node, pattern)
	}
	return path, size
}
