package damage_test

import (
	"errors"
	"testing"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

// The pages of a failed sync stay readable, and no later sync writes them.
func TestRestartAfterFailedSyncLeavesNoHole(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"WAL": "*.wal", "manifest": "MANIFEST-B"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, DiskFaults: true}
			// Checkpoints sync the manifest, but would release the segment with the hole.
			if name == "manifest" {
				options.NodeFlags = []string{"--log-retention", "8MiB"}
			}
			cluster := harness.Start(t, options)
			f := &fixture{Cluster: cluster, t: t, store: cluster.NewClient(), storeIDs: cluster.ListStoreIDs()}
			node := f.ListNodes()[0]
			node.AllowExit()
			node.Disk.FailNextSync(pattern)
			f.WaitUntil(waitTimeout, "the failed sync stops the node", func() error {
				if f.writeKey(1); node.IsRunning() {
					return errors.New("it is running")
				}
				return nil
			})
			f.Restart(node)
			f.WaitUntilHealthy()
			f.movePrimary(0, node)
			f.writeKey(0)

			f.CutPower(faultfs.LossZero, node)
			f.StartProcesses(node)
			f.WaitUntilHealthy()
			f.movePrimary(0, node)
			f.requireItem(0, 0)
			f.requireSameStores()
			if count, err := node.ReadMetric("keelson_damaged_files_total"); err != nil || count != 0 {
				t.Fatalf("%s has found %v damaged files, with error %v, expected none", node, count, err)
			}
		})
	}
}
