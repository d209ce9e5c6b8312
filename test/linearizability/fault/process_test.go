package fault_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

func TestEveryProcessIsKilledThenPausedThenAllAreKilled(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: devcluster.Shape{WorkerCount: 2}})
	load := cluster.StartLoad(verify.Options{}, cluster.NewLoadClient(nil), cluster.NewLoadClient(nil),
		cluster.NewGatewayClient(cluster.ListNodes()[0]), cluster.NewLoadClient(nil))
	storeIDs := cluster.ListStoreIDs()
	for _, fault := range []struct{ inject, repair func(...*harness.Process) }{
		{cluster.Kill, cluster.StartProcesses}, {cluster.Pause, cluster.Resume},
	} {
		for _, process := range cluster.ListProcesses() {
			fault.inject(process)
			load.WaitForProgress()
			if process.Role == devcluster.RoleManager {
				cluster.WaitUntilHealthy()
			}
			fault.repair(process)
			cluster.WaitUntilHealthy()
		}
	}
	cluster.Restart(cluster.ListProcesses()...)
	load.WaitForProgress()
	if history := load.Check(); len(history.Deliveries) == 0 {
		t.Fatal("the load delivered no charge")
	}
	requireSameStores(t, cluster, storeIDs)
}

func TestPartitionWithoutQuorumRefusesReadsAndWrites(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition})
	load := cluster.StartLoad(verify.Options{})
	secondaries := cluster.ListVoters(0)[1:]
	cluster.Kill(secondaries...)
	start := load.GetTime()
	requireRefusal(t, cluster.NewClient())
	requireNoResult(t, load, start, load.GetTime())
	cluster.StartProcesses(secondaries[0])
	load.WaitForProgress()
	load.Check()
}

func TestPrimariesServeWithoutManager(t *testing.T) {
	// The outage is longer than every heartbeat and failure timeout.
	const outageDuration = 6 * time.Second
	cluster := startCluster(t, harness.Options{Shape: devcluster.Shape{WorkerCount: 1}})
	load := cluster.StartLoad(verify.Options{})
	start := load.GetTime()
	cluster.Kill(cluster.ListManagers()...)
	time.Sleep(outageDuration)
	newLoad := cluster.StartLoad(verify.Options{})
	load.WaitForProgress()
	load.Check()
	newLoad.Check()
	requireNoFailedOperation(t, load, start)
}

func TestReplicasAgreeAfterHundredsOfKills(t *testing.T) {
	const roundCount, killsPerRound, maxKillInterval = 20, 10, 100 * time.Millisecond
	cluster := startCluster(t, harness.Options{Shape: singlePartition, NodeFlags: []string{"--log-retention", "8MiB"}})
	load := cluster.StartLoad(verify.Options{})
	storeIDs, nodes := cluster.ListStoreIDs(), cluster.ListNodes()
	for range roundCount {
		for range killsPerRound {
			cluster.Restart(nodes[cluster.Random.IntN(len(nodes))])
			time.Sleep(time.Duration(cluster.Random.Int64N(int64(maxKillInterval))))
		}
		load.WaitForProgress()
	}
	checkEveryVoter(t, cluster, load, dataset{})
	requireSameStores(t, cluster, storeIDs)
}

func TestKeySurvivesDeathOfPrimaryAtAcknowledgement(t *testing.T) {
	const roundCount = 10
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	load := cluster.StartLoad(verify.Options{})
	writer, reader := cluster.NewClient(), cluster.NewClient()
	for round := range roundCount {
		primary, key := cluster.FindPrimary(0), fmt.Sprintf("new-%d", round)
		version, err := writer.Put(t.Context(), key, "", []byte(key))
		cluster.CutPower(faultfs.LossTruncate, primary)
		testutil.RequireNoError(t, err)
		item, err := reader.Get(t.Context(), key, "")
		if err != nil || item.Version != version || !bytes.Equal(item.Value, []byte(key)) {
			t.Fatalf("get of %s returned %+v and error %v, expected version %d", key, item, err, version)
		}
		cluster.StartProcesses(primary)
		cluster.WaitUntilHealthy()
	}
	load.Check()
}
