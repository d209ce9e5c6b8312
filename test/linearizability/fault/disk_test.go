package fault_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

func TestNothingIsAcknowledgedAfterFailedSync(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	load := cluster.StartLoad(verify.Options{})
	for _, voterIndex := range []int{0, 1} {
		// With the third voter dead, each commit needs the target's disk.
		voters := cluster.ListVoters(0)
		faultTarget, failedCount := voters[voterIndex], voters[voterIndex].Disk.CountFailedSyncs()
		cluster.Kill(voters[2])
		load.WaitForProgress()
		faultTarget.AllowExit()
		faultTarget.Disk.FailNextSync("*")
		cluster.WaitUntil(harness.RecoveryTimeout, "a sync fails", func() error {
			if faultTarget.Disk.CountFailedSyncs() == failedCount {
				return errors.New("no sync has failed")
			}
			return nil
		})
		start := load.GetTime()
		time.Sleep(refusalTimeout)
		requireNoResult(t, load, start, load.GetTime(), checker.KindWrite)

		// The restarted process reads pages that never reached the disk, and a later power loss removes them.
		cluster.Restart(faultTarget)
		load.WaitForProgress()
		cluster.CutPower(faultfs.LossZero, faultTarget)
		cluster.StartProcesses(faultTarget, voters[2])
		cluster.WaitUntilHealthy()
	}
	checkEveryVoter(t, cluster, load, dataset{})
}

func TestFullDisksRefuseWritesServeReadsAndRecover(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true, NodeFlags: []string{"--log-retention", "8MiB"}})
	store, data := cluster.NewClient(), dataset{"full", 2 << 20}
	data.writeItems(t, store)
	load := cluster.StartLoad(verify.Options{ValueBytes: 1000})
	storeIDs, voters := cluster.ListStoreIDs(), cluster.ListVoters(0)
	waitForClearError := func() {
		cluster.WaitUntil(harness.RecoveryTimeout, "a write reports the full disk", func() error {
			_, err := store.Put(newContext(t, refusalTimeout), "probe", "", nil)
			if !errors.Is(err, client.ErrResourceExhausted) || !strings.Contains(err.Error(), "full") {
				return errors.Join(errors.New("the write had another result"), err)
			}
			return nil
		})
	}

	voters[1].Disk.SetFull(true)
	cluster.WaitUntil(harness.RecoveryTimeout, "the node reports its full disk", func() error {
		if value := readMetric(cluster, voters[1], "keelson_disk_full"); value != 1 {
			return fmt.Errorf("keelson_disk_full is %v", value)
		}
		return nil
	})
	data.requireItems(t, store)
	voters[0].Disk.SetFull(true)
	voters[2].Disk.SetFull(true)
	waitForClearError()
	data.requireItems(t, store)

	cluster.Restart(voters...)
	data.requireItems(t, store)
	waitForClearError()
	for _, node := range voters {
		node.Disk.SetFull(false)
	}
	load.WaitForProgress()
	checkEveryVoter(t, cluster, load, data)
	requireSameStores(t, cluster, storeIDs)
}

func TestServiceMovesOffStalledDisk(t *testing.T) {
	cluster := startCluster(t, harness.Options{DiskFaults: true})
	load := cluster.StartLoad(verify.Options{})
	storeIDs, primary := cluster.ListStoreIDs(), cluster.FindPrimary(0)
	cluster.Logf("stall the disk of %v", primary)
	primary.Disk.SetStalled(true)
	cluster.WaitUntil(harness.RecoveryTimeout, "the primary moves", func() error {
		if cluster.FindPrimary(0) == primary {
			return fmt.Errorf("%s is still the primary", primary)
		}
		return nil
	})
	load.WaitForProgress()
	primary.Disk.SetStalled(false)
	cluster.WaitUntilHealthy()

	start := load.GetTime()
	requireStableConfigurations(t, cluster)
	load.Check()
	requireNoFailedOperation(t, load, start)
	requireSameStores(t, cluster, storeIDs)
	if status := cluster.GetStatus(); status.NodesDown > 0 || status.CopiesTotal+uint64(status.CopiesActive) > 0 {
		t.Fatalf("a healthy node was evicted: {%v}", status)
	}
}

// TestFailoverCompletesWithSlowReads leaves a quorum in which one voter must read a long log suffix for the other.
func TestFailoverCompletesWithSlowReads(t *testing.T) {
	t.Parallel()
	t.Run("after a clean stop", func(t *testing.T) {
		checkFailoverWithSlowReads(t, func(cluster *harness.Cluster, lagging *harness.Process) { cluster.Terminate(lagging) })
	})
	// The lagging replica is then in doubt, so harness.RecoveryTimeout includes the manager's wait for the dead primary.
	t.Run("after a crash", func(t *testing.T) {
		checkFailoverWithSlowReads(t, func(cluster *harness.Cluster, lagging *harness.Process) { cluster.Kill(lagging) })
	})
}

func checkFailoverWithSlowReads(t *testing.T, stopVoter func(*harness.Cluster, *harness.Process)) {
	const readDelay, lagEntryCount = time.Millisecond, 2500
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	load := cluster.StartLoad(verify.Options{Rate: 2000, ValueBytes: 10})
	voters := cluster.ListVoters(0)
	primary, source, lagging := voters[0], voters[1], voters[2]
	stopVoter(cluster, lagging)
	start := load.GetTime()
	cluster.WaitUntil(harness.RecoveryTimeout, "the dead voter lags", func() error {
		if summary := verify.Summarize(load.ListOperations(start), checker.KindWrite); summary.ResultCount < lagEntryCount {
			return fmt.Errorf("the writes are %v", summary)
		}
		return nil
	})
	source.Disk.SetReadDelay(readDelay)
	cluster.Kill(primary)
	cluster.StartProcesses(lagging)
	load.WaitForProgress()
	load.Check()
	for _, manager := range cluster.ListManagers() {
		if bytes.Contains(manager.ReadLog(), fmt.Appendf(nil, `"node":%q,"state":"stalled"`, source.Name)) {
			t.Fatalf("%s reported a stalled disk although each read took %v", source, readDelay)
		}
	}
}

// TestNodeWithOldOrEmptyDiskNeverVotes leaves the latest writes on only two voters, takes one of them down, and
// restores an old disk on the other. If that node voted, it would form a quorum without those writes.
func TestNodeWithOldOrEmptyDiskNeverVotes(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{Shape: singlePartition})
			load := cluster.StartLoad(verify.Options{})
			storeIDs, voters := cluster.ListStoreIDs(), cluster.ListVoters(0)
			primary, faultTarget, lagging := voters[0], voters[1], voters[2]
			cluster.Kill(faultTarget)
			snapshot := cluster.SnapshotData(faultTarget)
			cluster.StartProcesses(faultTarget)
			cluster.WaitUntilHealthy()
			cluster.Kill(lagging)
			// The manager commits the target's high-water mark within about a second.
			time.Sleep(3 * time.Second)
			load.WaitForProgress()

			cluster.Kill(primary, faultTarget)
			start := load.GetTime()
			if cluster.WipeData(faultTarget); disk == "old" {
				cluster.RollBackData(faultTarget, snapshot)
			}
			cluster.StartProcesses(faultTarget, lagging)
			waitForNewStore(cluster, faultTarget, storeIDs)
			requireRefusal(t, cluster.NewClient())
			requireNoResult(t, load, start, load.GetTime())

			cluster.StartProcesses(primary)
			load.WaitForProgress()
			checkEveryVoter(t, cluster, load, dataset{})
			requireSameStores(t, cluster, storeIDs, faultTarget)
		})
	}
}
