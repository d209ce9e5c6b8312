package control_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestPausedOrIsolatedLeaderEvictsNoNode(t *testing.T) {
	cluster := startCluster(t, harness.Options{NetworkFaults: true})
	load := cluster.StartLoad(verify.Options{})
	// Each fault outlasts the heartbeat timeout.
	const faultDuration = 3 * time.Second

	leader := cluster.FindManagerLeader()
	cluster.Pause(leader)
	time.Sleep(faultDuration)
	cluster.Resume(leader)
	waitForVoters(cluster, cluster.ListManagers())

	leader = cluster.FindManagerLeader()
	cluster.Split([]*harness.Process{leader}, cluster.ListNodes())
	time.Sleep(faultDuration)
	waitForNewLeader(cluster, leader)
	cluster.HealNetwork()
	waitForVoters(cluster, cluster.ListManagers())
	load.Check()
	requireNoDeaths(t, cluster)
}

func TestSilentNodeIsReplacedTogetherWithTheLeader(t *testing.T) {
	cluster := startCluster(t, harness.Options{NetworkFaults: true})
	load := cluster.StartLoad(verify.Options{})
	leader, primary := cluster.FindManagerLeader(), cluster.FindPrimary(0)
	cluster.Disconnect(leader, primary)
	load.WaitForProgress()
	cluster.HealNetwork()
	cluster.WaitUntilHealthy()
	load.Check()
	// The old leader, which still reached the primary, may have given verdicts that it could not commit.
	for _, member := range harness.Exclude(cluster.ListManagers(), leader) {
		if deaths := slices.Compact(listDeaths(t, member)); len(deaths) > 0 && !slices.Equal(deaths, []string{primary.Name}) {
			t.Fatalf("%s declared %v dead, expected only %s", member, deaths, primary)
		}
	}
}

// TestFlappingDiesDown pauses two nodes of one rack again and again: one for slightly longer than the failure timeout,
// and one for so long that it does not count its pauses as overload. Each process has one thread.
func TestFlappingDiesDown(t *testing.T) {
	const (
		partitionCount = 20000
		cycleCount     = 10
		shortPause     = 450 * time.Millisecond
		longPause      = 1300 * time.Millisecond
		maxDeathCount  = 5
	)
	cluster := startCluster(t, harness.Options{
		Shape:     devcluster.Shape{NodeCount: 8, RackCount: 4, PartitionCount: partitionCount},
		Configure: func(spec *devcluster.Spec) { spec.Environment = append(spec.Environment, "GOMAXPROCS=1") },
	})
	load, nodes := cluster.StartLoad(verify.Options{}), cluster.ListNodes()
	flapping := []*harness.Process{nodes[0], nodes[4]}
	for range cycleCount {
		cluster.Pause(flapping...)
		time.Sleep(shortPause)
		cluster.Resume(flapping[0])
		time.Sleep(longPause - shortPause)
		cluster.Resume(flapping[1])
		time.Sleep(shortPause)
	}
	cluster.WaitUntilHealthy()
	load.Check()
	deathCounts := map[string]int{}
	for _, name := range listDeaths(t, cluster.ListManagers()...) {
		deathCounts[name]++
	}
	t.Logf("%d pauses caused the deaths %v and %d reconfigurations", cycleCount, deathCounts, cluster.GetStatus().ReconfigurationsTotal-partitionCount)
	if deathCounts[flapping[1].Name] == 0 {
		t.Errorf("no pause of %v was detected", longPause)
	}
	for _, node := range nodes {
		if count := deathCounts[node.Name]; count > maxDeathCount || count > 0 && !slices.Contains(flapping, node) {
			t.Errorf("%s was declared dead %d times", node, count)
		}
	}
}

// The loaders offer far more than the disks take, so every node stays congested with flushes and merges.
func TestBulkLoadCausesNoFailover(t *testing.T) {
	const loaderCount, valueBytes, totalBytes = 32, 256 << 10, 128 << 20
	cluster := startCluster(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 12}, DiskFaults: true, Exclusive: true,
		NodeFlags: []string{"--memory", "64MiB", "--log-retention", "32MiB"},
	})
	store, previousCount := cluster.NewClient(client.WithDefaultTimeout(time.Minute)), cluster.GetStatus().ReconfigurationsTotal
	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(loaderCount)
	for index := range totalBytes / valueBytes {
		group.Go(func() error {
			for {
				if _, err := store.Put(ctx, fmt.Sprint(index), "", value); !errors.Is(err, client.ErrResourceExhausted) {
					return err
				}
			}
		})
	}
	testutil.RequireNoError(t, group.Wait())
	requireNoDeaths(t, cluster)
	testutil.RequireValue(t, "the number of reconfigurations", cluster.GetStatus().ReconfigurationsTotal, previousCount)
}
