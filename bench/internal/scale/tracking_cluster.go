package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// server is a node or a manager member.
type server struct {
	name, address string
	// rack and httpAddress are empty for a manager member, and httpAddress also for MongoDB.
	rack, httpAddress string
}

func (s server) isNode() bool { return s.rack != "" }

// useLocalCluster runs step on the cluster in b.directory, with limitBytes for each node unless that is 0.
func (b *trackingBenchmark) useLocalCluster(ctx context.Context, limitBytes int64, step func(context.Context) error) (err error) {
	prefixes := make([][]string, b.nodeCount)
	for index := 0; index < b.nodeCount && limitBytes > 0; index++ {
		group, groupErr := rig.NewMemoryGroup(fmt.Sprint("node-", index))
		if groupErr != nil {
			return groupErr
		}
		defer func() { err = errors.Join(err, group.Close()) }()
		if err := group.SetLimit(limitBytes); err != nil {
			return err
		}
		prefixes[index] = group.FormatPrefix()
	}
	for index, cores := range b.nodeCores {
		prefixes[index] = append(prefixes[index], cores.FormatPrefix()...)
	}
	if b.isMongoDB() {
		return b.useReplicaSet(ctx, prefixes, step)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cluster, err := devcluster.Start(devcluster.Options{
		Shape:  devcluster.Shape{NodeCount: b.nodeCount, PartitionCount: b.partitionCount, BasePort: b.basePort},
		Binary: b.binary, Directory: b.directory, ClientOptions: []client.Option{b.getCredentialOption()},
		Configure: func(spec *devcluster.Spec) {
			spec.Prefix = b.managerCores.FormatPrefix()
			if spec.Role == devcluster.RoleNode {
				spec.Prefix = prefixes[spec.Index]
				spec.Flags = append([]string{"--memory", fmt.Sprint(b.memoryMiB, "MiB")}, b.nodeFlags...)
			}
			spec.Flags = append(spec.Flags, b.serverFlags...)
		},
		OnExit: func(process *devcluster.Process, err error) {
			cancel(fmt.Errorf("%s has exited, with a memory limit of %d bytes (%s); end of its log:\n%.600s",
				process.Name, limitBytes, fmt.Sprint(err), process.ReadLogTail(2)))
		},
	})
	if err != nil {
		return err
	}
	// The servers are killed, because a handover of all primaries would leave them unbalanced for the next start.
	defer cluster.Close()
	ready, cancelReady := context.WithTimeout(ctx, readyTimeout)
	defer cancelReady()
	if err = cluster.WaitReady(ready); err == nil {
		b.endpoints, b.processes = cluster.ListEndpoints(), map[string]*devcluster.Process{}
		for _, process := range cluster.ListProcesses() {
			b.processes[process.Address] = process
		}
		err = b.useCluster(ctx, step)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// useCluster connects to b.endpoints, creates the cluster and the table if they are missing, and runs steps.
func (b *trackingBenchmark) useCluster(ctx context.Context, steps ...func(context.Context) error) (err error) {
	if b.admin, err = client.New(b.endpoints, b.getCredentialOption()); err != nil {
		return err
	}
	defer b.admin.Close()
	ready, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for err = b.prepareCluster(ready); err != nil; err = b.prepareCluster(ready) {
		logProgress("waiting for the cluster: %v", err)
		if !wait.Sleep(ready, time.Second) {
			return fmt.Errorf("the cluster is not ready within %v: %w", readyTimeout, err)
		}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (b *trackingBenchmark) prepareCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	admin := b.admin.GetAdmin()
	status, err := admin.GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if status.GetInitRequired() {
		_, err = admin.InitCluster(ctx, &keelsonv1.InitClusterRequest{})
	}
	if err == nil {
		err = b.listServers(ctx)
	}
	if err == nil && status.TableCount == 0 {
		request := &keelsonv1.CreateTableRequest{Name: trackingTable, PartitionCount: uint32(b.partitionCount), ReplicaCount: trackingReplicaCount}
		if b.omitsHistory {
			request.Settings = &keelsonv1.TableSettings{HistoryRetention: durationpb.New(0)}
		}
		_, err = admin.CreateTable(ctx, request)
	}
	if err == nil && (status.PartitionCount == 0 || status.PartitionsWithoutPrimary > 0) {
		return fmt.Errorf("%d of %d partitions have no primary", status.PartitionsWithoutPrimary, status.PartitionCount)
	}
	return err
}

// listServers sets b.servers to the manager members, followed by the nodes.
func (b *trackingBenchmark) listServers(ctx context.Context) error {
	managers, managersErr := b.admin.GetAdmin().ListManagers(ctx, &keelsonv1.ListManagersRequest{})
	nodes, nodesErr := b.admin.GetAdmin().ListNodes(ctx, &keelsonv1.ListNodesRequest{})
	if err := errors.Join(managersErr, nodesErr); err != nil {
		return err
	}
	b.servers = nil
	for _, member := range managers.Managers {
		b.servers = append(b.servers, server{name: "manager " + member.Address, address: member.Address})
	}
	for _, node := range nodes.Nodes {
		if node.State == "up" {
			b.servers = append(b.servers, server{name: node.Name, address: node.Address, rack: node.Rack, httpAddress: node.HttpAddress})
		}
	}
	if upCount := len(b.servers) - len(managers.Managers); upCount != b.nodeCount {
		return fmt.Errorf("%d nodes are up, and --nodes is %d", upCount, b.nodeCount)
	}
	return nil
}

// preloadData writes this invocation's share of the shipments, unless a marker item shows that an earlier one has.
func (b *trackingBenchmark) preloadData(ctx context.Context) error {
	markerKey := "preloaded/" + b.newGeneratorPlan().KeyPrefix
	expected := fmt.Sprintf("--shipments %d --preload-shares %d", b.shipmentCount, b.shareCount)
	table, share := b.admin.SelectTable(trackingTable), fmt.Sprint(b.shareIndex)
	isComplete := map[string]bool{}
	for marker, err := range table.ScanAll(ctx, markerKey, client.ScanOptions{}) {
		if err != nil {
			return fmt.Errorf("read the preload markers: %w", err)
		}
		if string(marker.Value) != expected {
			return fmt.Errorf("the cluster was preloaded with %s, not with %s", marker.Value, expected)
		}
		isComplete[marker.SortKey] = true
	}
	if !b.isPreloadOnly && b.shareCount > 1 && len(isComplete) < b.shareCount {
		return fmt.Errorf("%d of %d shares are preloaded; run --preload-only with each --preload-share", len(isComplete), b.shareCount)
	}
	if isComplete[share] {
		return nil
	}
	if err := b.runPreload(ctx, b.eventsPerWrite, b.preloadConcurrency); err != nil {
		return err
	}
	_, err := table.Put(ctx, markerKey, share, []byte(expected))
	return err
}

func (b *trackingBenchmark) runPreload(ctx context.Context, eventsPerWrite, concurrency int) error {
	plan := b.newGeneratorPlan()
	plan.EventsPerWrite, plan.Concurrency = eventsPerWrite, concurrency
	if !b.isMongoDB() {
		plan.ClientCount = len(b.clientCores)
	}
	plan.ShareIndex, plan.ShareCount = b.shareIndex, b.shareCount
	generators, err := b.startGenerators(ctx, plan)
	if err != nil {
		return err
	}
	_, err = generators.waitForOutput()
	return err
}
