package upgrade_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

const (
	conversionPartitionCount = 4
	// The items give each partition more than one chunk of the conversion.
	storedItemCount, storedItemBytes = 400, 32 << 10
	// conversionReadDelay stretches the conversion to several seconds.
	conversionReadDelay = 5 * time.Millisecond
	remainingMetric     = "keelson_conversion_remaining_partitions"
)

func makeStoredItem(index int) (partitionKey string, value []byte) {
	value = make([]byte, storedItemBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value) // It never fails.
	return fmt.Sprint("stored-", index), value
}

func (f *fixture) putStoredItems() {
	writer := f.NewClient()
	for index := range storedItemCount {
		partitionKey, value := makeStoredItem(index)
		_, err := writer.Put(f.t.Context(), partitionKey, "item", value)
		testutil.RequireNoError(f.t, err)
	}
}

func (f *fixture) requireStoredItems() {
	f.t.Helper()
	reader := f.NewClient()
	for index := range storedItemCount {
		partitionKey, expected := makeStoredItem(index)
		if item, err := reader.Get(f.t.Context(), partitionKey, "item"); err != nil || !bytes.Equal(item.Value, expected) {
			f.t.Fatalf("item %d has %d bytes and the error %v, expected the stored value", index, len(item.Value), err)
		}
	}
}

// hasEngine reports whether the node's store has a file of the engine "pebble" or "runs".
func hasEngine(node *harness.Process, name string) bool {
	paths, _ := filepath.Glob(filepath.Join(node.BackingDirectory, "store-*", name+"*")) // The pattern is valid.
	return len(paths) > 0
}

// cutPowerDuringConversion cuts the power of all nodes whenever one more partition of the first has been converted. It
// returns the number of power losses that found both engines there.
func (f *fixture) cutPowerDuringConversion(load *harness.Load) (lossCount int) {
	losses := []faultfs.Loss{faultfs.LossTruncate, faultfs.LossZero, faultfs.LossRandom}
	nodes := f.ListNodes()
	for remainingCount := conversionPartitionCount; remainingCount >= 0; remainingCount-- {
		f.WaitUntil(timeout, fmt.Sprintf("at most %d partitions remain to convert", remainingCount), func() error {
			remaining, err := nodes[0].ReadMetric(remainingMetric)
			copiedBytes, _ := nodes[0].ReadMetric("keelson_conversion_copied_bytes_total")
			if err == nil && (int(remaining) > remainingCount || copiedBytes == 0 && remaining > 0) {
				return fmt.Errorf("%v partitions remain after %v bytes", remaining, copiedBytes)
			}
			return err
		})
		f.CutPower(losses[remainingCount%len(losses)], nodes...)
		if hasEngine(nodes[0], "pebble") && hasEngine(nodes[0], "runs") {
			lossCount++
		}
		f.StartProcesses(nodes...)
	}
	load.WaitForProgress()
	return lossCount
}

func testConversion(t *testing.T, oldBinary string) {
	t.Parallel()
	f := &fixture{t: t, oldBinary: oldBinary, newBinary: harness.GetBinary()}
	f.Cluster = harness.Start(t, harness.Options{
		Shape:      devcluster.Shape{ManagerCount: 1, NodeCount: 3, WorkerCount: 1, PartitionCount: conversionPartitionCount},
		DiskFaults: true, NodeFlags: []string{"--log-retention", "8MiB"},
		Configure: func(spec *devcluster.Spec) {
			spec.Binary = oldBinary
			if spec.Role == devcluster.RoleWorker {
				spec.Flags = append(spec.Flags, "--table", "default")
			}
		},
	})
	nodes, storeIDs := f.ListNodes(), f.ListStoreIDs()
	servers := slices.Concat(f.ListManagers(), nodes)
	f.putStoredItems()
	load := f.StartLoad(verify.Options{Rate: 300, ValueBytes: 4000})
	for _, binary := range []string{f.newBinary, f.oldBinary, f.newBinary} {
		f.rollBinary(load, binary, servers...)
		f.requireStoredItems()
	}
	for _, node := range nodes {
		testutil.RequireValue(t, "whether a node has runs before the finalization", hasEngine(node, "runs"), false)
	}
	// The restart empties the caches.
	f.Restart(nodes[0])
	f.WaitUntilHealthy()
	nodes[0].Disk.SetReadDelay(conversionReadDelay)

	testutil.RequireNoError(t, f.finalizeUpgrade())
	if lossCount := f.cutPowerDuringConversion(load); lossCount < 2 {
		t.Fatalf("%d power losses have interrupted the conversion, expected at least 2", lossCount)
	}
	nodes[0].Disk.SetReadDelay(0)
	f.WaitUntil(timeout, "every node has deleted Pebble", func() error {
		if index := slices.IndexFunc(nodes, func(node *harness.Process) bool { return hasEngine(node, "pebble") }); index >= 0 {
			return fmt.Errorf("%v has Pebble", nodes[index])
		}
		return nil
	})
	f.CutPower(faultfs.LossRandom, nodes...)
	f.StartProcesses(nodes...)
	load.WaitForProgress()
	f.requireStoredItems()
	load.Check()
	testutil.RequireValue(t, "whether the stores are the original ones", maps.Equal(f.ListStoreIDs(), storeIDs), true)
	for _, node := range nodes {
		testutil.RequireValue(t, "whether a node has found damage", bytes.Contains(node.ReadLog(), []byte("damaged")), false)
	}
}

func TestUpgradeFromFormat1WithRollbackAndPowerLossesDuringConversion(t *testing.T) {
	testConversion(t, harness.GetReleasedBinary(t))
}

func TestUpgradeFromFormat2WithRollbackAndPowerLossesDuringConversion(t *testing.T) {
	testConversion(t, harness.GetFormat2Binary(t))
}
