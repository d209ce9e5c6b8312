package fault_test

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

// requireStableConfigurations requires that partitions are reconfigured at most once on average in a few seconds,
// which allows for rebalancing but not for flapping.
func requireStableConfigurations(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	const observationTime = 4 * time.Second
	before := cluster.GetStatus()
	time.Sleep(observationTime)
	if count := cluster.GetStatus().ReconfigurationsTotal - before.ReconfigurationsTotal; count > uint64(before.PartitionCount) {
		t.Fatalf("%d reconfigurations of %d partitions in %v", count, before.PartitionCount, observationTime)
	}
}

func TestOneWayLinkFailureLeavesWorkingPrimary(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"to secondaries", "from secondaries", "to manager", "from manager"} {
		t.Run(direction, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{NetworkFaults: true})
			load := cluster.StartLoad(verify.Options{})
			voters := cluster.ListVoters(0)
			primary, secondaries := cluster.ListAddresses(voters[0]), cluster.ListAddresses(voters[1:]...)
			managers := cluster.ListAddresses(cluster.ListManagers()...)
			link := map[string][2]harness.Addresses{
				"to secondaries": {primary, secondaries}, "from secondaries": {secondaries, primary},
				"to manager": {primary, managers}, "from manager": {managers, primary},
			}[direction]
			cluster.Logf("drop the packets of %v %s; the voters are %v", voters[0], direction, voters)
			cluster.DropPackets(link[0], link[1])
			load.WaitForProgress()
			start := load.GetTime()
			requireStableConfigurations(t, cluster)
			load.WaitForProgress()
			requireNoFailedOperation(t, load, start)
			cluster.HealNetwork()
			cluster.WaitUntilHealthy()
			load.WaitForProgress()
			load.Check()
		})
	}
}

func TestIsolatedPrimaryAnswersNothing(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, NetworkFaults: true})
	host := cluster.NewHost()
	minorityClient := cluster.NewClient(client.WithDialer(host.Dial))
	minorityLoad, load := cluster.StartLoad(verify.Options{}, cluster.NewLoadClient(host)), cluster.StartLoad(verify.Options{})
	_, err := minorityClient.Get(t.Context(), "refused", "")
	testutil.RequireNoError(t, err)

	primary := cluster.FindPrimary(0)
	cluster.SplitHosts(append(cluster.ListAddresses(primary), host.Address),
		cluster.ListAddresses(harness.Exclude(cluster.ListProcesses(), primary)...))
	start := minorityLoad.GetTime()
	load.WaitForProgress()
	requireRefusal(t, minorityClient)
	requireNoResult(t, minorityLoad, start, minorityLoad.GetTime())

	cluster.HealNetwork()
	minorityLoad.WaitForProgress()
	minorityLoad.Check()
	load.Check()
}
