package heal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

var shortBalanceDelay = []string{"--balance-delay", "1s"}

// restartGracefully restarts each of processes in turn, as an upgrade does.
func restartGracefully(cluster *harness.Cluster, processes []*harness.Process) {
	for _, process := range processes {
		cluster.Terminate(process)
		cluster.StartProcesses(process)
		if process.Role == devcluster.RoleManager {
			waitForManagers(cluster)
		}
		cluster.WaitUntilHealthy()
	}
}

func waitForManagers(cluster *harness.Cluster) {
	cluster.WaitUntil(harness.RecoveryTimeout, "every manager member is ready", func() error {
		var errs []error
		for _, member := range cluster.ListManagers() {
			_, err := member.FetchPage("/readyz")
			errs = append(errs, err)
		}
		return errors.Join(errs...)
	})
}

func TestRollingRestartShowsNoErrorAndCopiesNothing(t *testing.T) {
	t.Parallel()
	const maxWait = 250 * time.Millisecond
	cluster := harness.Start(t, harness.Options{
		Shape:        devcluster.Shape{NodeCount: selectSize(5, 10), PartitionCount: selectSize(32, 1000), WorkerCount: 2},
		ManagerFlags: shortBalanceDelay,
	})
	// The timeout is the promised recovery time, so that a slow machine causes no error.
	load := cluster.StartLoad(verify.Options{KeyCount: 64, Rate: selectSize(500, 5000), OperationTimeout: harness.RecoveryTimeout})
	since := load.GetTime()
	restartGracefully(cluster, cluster.ListProcesses(devcluster.RoleNode, devcluster.RoleManager))
	load.WaitForProgress()
	summary := verify.Summarize(load.ListOperations(since))
	cluster.Logf("during the restarts: %v", summary)
	if summary.ErrorCount > 0 || *isMeasuring && summary.MaxLatency >= maxWait {
		t.Errorf("the restarts caused %d errors and a wait of %v", summary.ErrorCount, summary.MaxLatency)
	}
	for _, node := range cluster.ListNodes() {
		if count, err := node.ReadMetric("keelson_copies_started_total"); err != nil || count > 0 {
			t.Errorf("%s started %v copies after its restart (error: %v)", node, count, err)
		}
	}
	if count := cluster.GetStatus().CopiesTotal; count > 0 {
		t.Errorf("the manager completed %d copies", count)
	}
	load.Check()
}

// measureDeviation returns the largest relative distance of a node's count from the mean.
func measureDeviation(nodes []*keelsonv1.NodeInfo, getCount func(*keelsonv1.NodeInfo) uint32) float64 {
	mean, deviation := 0.0, 0.0
	for _, node := range nodes {
		mean += float64(getCount(node)) / float64(len(nodes))
	}
	for _, node := range nodes {
		deviation = max(deviation, math.Abs(float64(getCount(node))-mean)/mean)
	}
	return deviation
}

func TestDoubledClusterBecomesEven(t *testing.T) {
	t.Parallel()
	nodeCount, partitionCount := selectSize(4, 10), selectSize(160, 1000)
	cluster := harness.Start(t, harness.Options{
		Shape:        devcluster.Shape{NodeCount: nodeCount, RackCount: selectSize(4, 5), PartitionCount: partitionCount},
		ManagerFlags: []string{"--balance-delay", "2s"},
	})
	load := cluster.StartLoad(verify.Options{KeyCount: 64, OperationTimeout: harness.RecoveryTimeout})
	before, since := waitUntilIdle(cluster), load.GetTime()
	cluster.StartProcesses(cluster.AddProcesses(devcluster.RoleNode, nodeCount)...)
	var after *keelsonv1.GetStatusResponse
	var replicaDeviation, primaryDeviation float64
	var quietSince time.Time
	cluster.WaitUntil(convergenceTimeout, "the cluster is even and stays unchanged", func() error {
		nodes, status := listNodes(cluster), cluster.GetStatus()
		replicaDeviation = measureDeviation(nodes, (*keelsonv1.NodeInfo).GetReplicaCount)
		primaryDeviation = measureDeviation(nodes, (*keelsonv1.NodeInfo).GetPrimaryCount)
		if status.ReconfigurationsTotal != after.GetReconfigurationsTotal() || status.CopiesActive > 0 {
			after, quietSince = status, time.Now()
		}
		if len(nodes) < 2*nodeCount || max(replicaDeviation, primaryDeviation) > 0.1 || time.Since(quietSince) < 2*time.Second {
			return fmt.Errorf("%d nodes deviate by %.3f in replicas and %.3f in primaries", len(nodes), replicaDeviation, primaryDeviation)
		}
		return nil
	})
	copyCount, minimum := int(after.CopiesTotal-before.CopiesTotal), 3*partitionCount/2
	summary := verify.Summarize(load.ListOperations(since))
	cluster.Logf("%d copies (minimum %d) in %d reconfigurations; replicas within %.1f%% and primaries within %.1f%% of even; %v",
		copyCount, minimum, after.ReconfigurationsTotal-before.ReconfigurationsTotal, 100*replicaDeviation, 100*primaryDeviation, summary)
	if copyCount > minimum*12/10 || summary.ErrorCount > 0 {
		t.Errorf("the growth took %d copies, where %d is the minimum, and caused %d errors", copyCount, minimum, summary.ErrorCount)
	}
	waitUntilNoObsoleteReplicas(cluster)
	load.Check()
}

func TestDeadAndWipedNodesAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{PartitionCount: 20}, ManagerFlags: []string{"--replace-delay", "2s"}})
	load := cluster.StartLoad(verify.Options{KeyCount: 40})
	dead, wiped := cluster.ListNodes()[0], cluster.ListNodes()[1]
	cluster.Kill(dead)
	cluster.WaitForStatus(harness.RecoveryTimeout, "the node is down", func(s *keelsonv1.GetStatusResponse) bool { return s.NodesDown == 1 })
	waitUntilIdle(cluster)
	cluster.Kill(wiped)
	cluster.WipeData(wiped)
	cluster.StartProcesses(wiped, dead)
	cluster.WaitUntilHealthy()
	waitUntilIdle(cluster)
	waitUntilNoObsoleteReplicas(cluster)
	load.WaitForProgress()
	load.Check()
}

func TestMembershipSurvivesRestarts(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 4, RackCount: 5}, ManagerFlags: []string{"--balance-delay", "1h"},
	})
	load := cluster.StartLoad(verify.Options{})
	cluster.StartProcesses(cluster.AddProcesses(devcluster.RoleNode, 1)...)
	cluster.WaitForStatus(harness.RecoveryTimeout, "the node has joined", func(s *keelsonv1.GetStatusResponse) bool { return s.NodeCount == 5 })
	removed := cluster.ListNodes()[0]
	drainNode(cluster, removed)
	removed.AllowExit()
	harness.CallAdmin(cluster, admin.RemoveNode, &keelsonv1.RemoveNodeRequest{Node: removed.Name})
	requireRefusal := func(refusalCount int) {
		cluster.WaitUntil(harness.RecoveryTimeout, "the removed node exits", func() error {
			if removed.IsRunning() || bytes.Count(removed.ReadLog(), []byte("was removed from the cluster")) < refusalCount {
				return errors.New("it runs, or has not logged the refusal")
			}
			return nil
		})
	}
	requireRefusal(1)
	waitUntilIdle(cluster)
	table := listTables(cluster)[0]
	before := listVoters(cluster, table)

	for _, process := range harness.Exclude(cluster.ListProcesses(), removed) {
		cluster.Restart(process)
		waitForManagers(cluster)
		cluster.WaitUntilHealthy()
	}
	cluster.StartProcesses(removed)
	removed.AllowExit()
	requireRefusal(2)
	if after := listVoters(cluster, table); !reflect.DeepEqual(after, before) {
		t.Errorf("the voters changed from %v to %v", before, after)
	}
	nodes := listNodes(cluster)
	if len(nodes) != 4 || slices.ContainsFunc(nodes, func(n *keelsonv1.NodeInfo) bool { return n.Name == removed.Name }) {
		t.Errorf("the members are %v, expected four without %s", nodes, removed)
	}
	load.Check()
}

// The minority holds the manager leader and the partition's primary.
func TestMinorityCannotRemoveMajority(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, NetworkFaults: true})
	load := cluster.StartLoad(verify.Options{KeyCount: 4})
	table := listTables(cluster)[0]
	before, voters := listVoters(cluster, table), cluster.ListVoters(0)
	cluster.Isolate(cluster.FindManagerLeader(), voters[0])
	minority := harness.NewAdminClient(voters[0])
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var group sync.WaitGroup
	requireFailure := func(_ any, err error) {
		if err == nil {
			t.Error("the minority accepted a change of membership")
		}
	}
	for _, node := range voters[1:] {
		group.Go(func() {
			requireFailure(minority.RemoveNode(ctx, &keelsonv1.RemoveNodeRequest{Node: node.Name, Force: true}))
		})
	}
	group.Go(func() { requireFailure(minority.SetReplicas(ctx, &keelsonv1.SetReplicasRequest{ReplicaCount: 1})) })
	group.Go(func() { requireFailure(minority.ForceRecover(ctx, &keelsonv1.ForceRecoverRequest{Confirm: true})) })
	group.Wait()
	load.WaitForProgress()
	// A call without an answer may still be delivered. The restart discards those that the node has queued.
	cluster.Restart(voters[0])
	cluster.HealNetwork()
	cluster.WaitUntilHealthy()
	if after, nodes := listVoters(cluster, table), listNodes(cluster); !reflect.DeepEqual(after, before) || len(nodes) != 3 {
		t.Errorf("the voters changed from %v to %v, and the members are %v", before, after, nodes)
	}
	load.Check()
}

func TestForcedRecoveryReusesNoVersionOrActivationNumber(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{PartitionCount: 1, WorkerCount: 1}})
	store := cluster.NewClient()
	put := func(sortKey string) uint64 {
		ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
		defer cancel()
		version, err := store.Put(ctx, "shipment", sortKey, []byte(sortKey))
		if err != nil {
			t.Fatal(err)
		}
		return version
	}
	chargeShipment := func() (activationNumber uint64) {
		result, err := store.Call(t.Context(), client.Message{Type: freight.ShipmentType, ID: "lost", Method: "charge", Input: []byte(`{"cents": 1}`)})
		if err != nil {
			t.Fatal(err)
		}
		return result.ActivationNumber
	}
	voters := cluster.ListVoters(0)
	// Without the other secondary, the write has to reach the survivor.
	cluster.Kill(voters[1])
	put("kept")
	cluster.Kill(voters[2])
	cluster.StartProcesses(voters[1])
	lostVersion, lostActivationNumber := put("lost"), chargeShipment()
	cluster.Kill(voters[0], voters[1])
	cluster.StartProcesses(voters[2])
	cluster.WaitUntil(harness.RecoveryTimeout, "a dry run names the survivor", func() error {
		plan, err := harness.TryAdmin(cluster, admin.ForceRecover, &keelsonv1.ForceRecoverRequest{})
		if err != nil || plan.Started || !slices.Equal(plan.SurvivingNodes, []string{voters[2].Name}) {
			return errors.Join(err, fmt.Errorf("the plan is {%v}", plan))
		}
		return nil
	})
	output, err := cluster.RunCommand(t.Context(), "partition", "force-recover", "0", "--yes")
	if err != nil || !strings.Contains(output, "Surviving replicas: "+voters[2].Name) {
		t.Fatalf("force-recover printed %q with error %v, expected the survivor %s", output, err, voters[2])
	}
	if version := put("later"); version <= lostVersion {
		t.Errorf("a write after the recovery has version %d, but a lost write had %d", version, lostVersion)
	}
	if number := chargeShipment(); number <= lostActivationNumber {
		t.Errorf("a step after the recovery has activation number %d, but a lost step had %d", number, lostActivationNumber)
	}
	cluster.StartProcesses(voters...)
	waitUntilIdle(cluster)
	waitUntilNoObsoleteReplicas(cluster)
	for sortKey, isExpected := range map[string]bool{"kept": true, "lost": false, "later": true} {
		if item, err := store.Get(t.Context(), "shipment", sortKey); err != nil || (item.Version != 0) != isExpected {
			t.Errorf("Get(%q) returned %v and error %v, expected presence %t", sortKey, item, err, isExpected)
		}
	}
}
