package fault_test

import (
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The voter accepts writes until it finds its disk full. They exceed what its WAL has allocated, and the seal follows them.
func TestFailoverNeedsVoterWhoseDiskIsKeptFull(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	store, voters := cluster.NewClient(), cluster.ListVoters(0)
	primary, full := voters[0], voters[2]
	late := dataset{"late", 10 << 20}
	dataset{"early", 24 << 20}.writeItems(t, store)
	cluster.WaitUntil(harness.RecoveryTimeout, "the node holds ballast for its WAL", func() error {
		if sizeBytes := measureFiles(full.ListDataFiles("BALLAST-wal")); sizeBytes < 12<<20 {
			return fmt.Errorf("%s holds %d bytes", full, sizeBytes)
		}
		return nil
	})
	full.Disk.KeepFull(false)
	late.writeItems(t, store)
	cluster.Kill(primary)
	cluster.WaitUntil(primaryTimeout, "a get succeeds", func() error {
		_, err := store.Get(newContext(t, refusalTimeout), "probe", "")
		return err
	})
	late.requireItems(t, store)
}

func TestNoNodeExitsOnFullDiskThatCopiesOnWrite(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	store, voters := cluster.NewClient(), cluster.ListVoters(0)
	data, full := dataset{"item", 1 << 20}, voters[2]
	full.Disk.KeepFull(true)
	// This put fits into the blocks that the WAL has allocated.
	_, err := store.Put(newContext(t, primaryTimeout), "probe", "", nil)
	testutil.RequireNoError(t, err)
	data.writeItems(t, store)
	cluster.WaitUntil(harness.RecoveryTimeout, "the node reports its full disk", func() error {
		if value := readMetric(cluster, full, "keelson_disk_full"); value != 1 {
			return fmt.Errorf("keelson_disk_full is %v", value)
		}
		return nil
	})
	cluster.Restart(full)
	cluster.WaitForLogText(harness.RecoveryTimeout, full, "until it has space")
	full.Disk.SetFull(false)
	cluster.WaitUntilHealthy()
	cluster.Kill(voters[0])
	data.requireItems(t, store)
}
