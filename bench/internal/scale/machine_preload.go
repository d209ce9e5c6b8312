package scale

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// machinePreloadConcurrency is the number of shipments that one machine writes at a time.
const machinePreloadConcurrency = 32

// listTables divides partitionCount among tables of 3, 4 and 5 replicas. The first takes the load.
func listTables(partitionCount int) []*keelsonv1.CreateTableRequest {
	fifth := uint32(partitionCount / 5)
	return []*keelsonv1.CreateTableRequest{
		{Name: trackingTable, PartitionCount: uint32(partitionCount) - 2*fifth, ReplicaCount: 3},
		{Name: "replicas-4", PartitionCount: fifth, ReplicaCount: 4},
		{Name: "replicas-5", PartitionCount: fifth, ReplicaCount: 5},
	}
}

func (m *machine) newDataSet() dataSet {
	nodeCount := len(m.nodeHosts)
	return dataSet{
		cluster:       loadgen.Cluster{Protocol: loadgen.ProtocolNative, Endpoints: m.listEndpoints()},
		workflowCount: uint64(m.workflowCount * nodeCount),
		plan: loadgen.Plan{ClientCount: 1, GeneratorIndex: m.nodeIndex, GeneratorCount: nodeCount, Parameters: loadgen.Parameters{
			Name: "tracking", Table: trackingTable, KeyCount: uint64(m.shipmentCount * nodeCount), ItemCount: trackingEventCount,
			OwnerIndex: uint64(m.nodeIndex), OwnerCount: uint64(nodeCount),
		}},
	}
}

// prepareData creates the cluster, starts the workers, which run until ctx ends, and preloads unless an earlier run has.
func (m *machine) prepareData(ctx context.Context) error {
	if m.isCollector() {
		if err := retryUntilSuccess(ctx, readyTimeout, m.createTables); err != nil {
			return fmt.Errorf("create the cluster: %w", err)
		}
	}
	released, err := m.passBarrier(ctx, "preload", readyTimeout, m.assignPartitions)
	if err != nil {
		return err
	}
	data := m.newDataSet()
	if m.nodeIndex%workerStride == 0 {
		go func() { logProgress("the counter worker has ended: %v", data.cluster.RunWorker(ctx)) }()
		go func() { logProgress("the ledger worker has ended: %v", m.ledger.runWorker(ctx, m.listEndpoints())) }()
	}
	if m.node != nil && data.checkPreload(ctx, m.client) != nil {
		if err := m.measurePreload(ctx, data, released.Start); err != nil {
			logProgress("the preload has failed: %v", err)
		}
	}
	_, err = m.passBarrier(ctx, "preloaded", m.phaseTimeout, func(ctx context.Context, _ *release) error {
		return errors.Join(data.checkPreload(ctx, m.client), m.reportPreload(ctx))
	})
	return err
}

// measurePreload preloads from start on, and stores this machine's MachineLoad. It repeats a failed preload once.
func (m *machine) measurePreload(ctx context.Context, data dataSet, start time.Time) error {
	wait.SleepUntil(ctx, start)
	load, err := m.newUsageSampler().measureDuring(ctx, start, func() error {
		if err := m.preloadPartitions(ctx, data); err != nil {
			logProgress("repeating the preload after: %v", err)
			return m.preloadPartitions(ctx, data)
		}
		return nil
	})
	load.FinishSeconds = time.Since(start).Seconds()
	return errors.Join(err, m.storeValue(ctx, "preload/loads", m.host, load))
}

func (m *machine) reportPreload(ctx context.Context) error {
	var loads []MachineLoad
	for item, err := range m.client.ScanAll(ctx, m.formatRunKey("preload/loads"), client.ScanOptions{}) {
		var load MachineLoad
		if err == nil {
			err = json.Unmarshal(item.Value, &load)
		}
		if err != nil {
			return fmt.Errorf("read the measurements of the preload: %w", err)
		}
		loads = append(loads, load)
	}
	fmt.Fprintln(m.output, "\n== preload")
	return writeMachineLoads(m.output, loads)
}

func (m *machine) createTables(ctx context.Context) error {
	admin := m.client.GetAdmin()
	status, err := admin.GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if status.GetInitRequired() {
		_, err = admin.InitCluster(ctx, &keelsonv1.InitClusterRequest{})
	}
	if upCount := int(status.GetNodeCount() - status.GetNodesDown()); err != nil || upCount < len(m.nodeHosts) {
		return errors.Join(fmt.Errorf("%d of %d nodes are up", upCount, len(m.nodeHosts)), err)
	}
	for _, request := range listTables(m.partitionCount * len(m.nodeHosts)) {
		if _, err := admin.CreateTable(ctx, request); err != nil && !errors.Is(err, client.ErrAlreadyExists) {
			return err
		}
	}
	return nil
}

// assignPartitions stores for each node the indexes of its primaries. One view of the layout keeps the shares disjoint
// and complete, even if a primary moves.
func (m *machine) assignPartitions(ctx context.Context, _ *release) error {
	m.waitForRedundancy(ctx)
	var layout client.Layout
	err := retryUntilSuccess(ctx, readyTimeout, func(ctx context.Context) (err error) {
		layout, err = m.client.GetLayout(ctx)
		if slices.ContainsFunc(layout.Routes, func(route client.Route) bool { return route.Primary == "" }) {
			return errors.New("a partition has no primary")
		}
		return err
	})
	indexes := map[string][]int{}
	for index, route := range layout.Routes {
		indexes[route.Primary] = append(indexes[route.Primary], index)
	}
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(machinePreloadConcurrency)
	for _, host := range m.nodeHosts {
		group.Go(func() error { return m.storeValue(ctx, "partitions/"+host, "", indexes[host]) })
	}
	return group.Wait()
}

// fetchAssignment returns a test for the partition keys that assignPartitions has given to this machine.
func (m *machine) fetchAssignment(ctx context.Context) (func(key string) bool, error) {
	var indexes []int
	if err := m.waitForValue(ctx, "partitions/"+m.host, time.Minute, &indexes); err != nil {
		return nil, err
	}
	partitionCount := listTables(m.partitionCount * len(m.nodeHosts))[0].PartitionCount
	isAssigned := make([]bool, partitionCount)
	for _, index := range indexes {
		isAssigned[index] = true
	}
	return func(key string) bool { return isAssigned[layout.New(partitionCount).FindKey(key)] }, nil
}

// preloadPartitions writes the keys whose primary is on this machine, so that only their replication uses the network.
func (m *machine) preloadPartitions(ctx context.Context, data dataSet) (err error) {
	if data.isInShare, err = m.fetchAssignment(ctx); err != nil {
		return err
	}
	data.plan.Options = loadgen.Options{Concurrency: machinePreloadConcurrency, Duration: m.phaseTimeout}
	return data.preloadShare(ctx, m.output)
}
