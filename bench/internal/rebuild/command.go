// Package rebuild measures the copy of one large replica onto a new node, while its partition takes writes, another table
// has traffic, and a second voter fails.
package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// The other table has enough replicas to keep its quorums without both failed nodes.
	nodeCount, otherPartitionCount, otherReplicaCount = 7, 32, 5
	largeTable                                        = "large"
	// basePort is free, because the cluster has its own network namespace.
	basePort     = 10_000
	readyTimeout = time.Minute
	// The values of the preload are incompressible.
	bulkValueBytes = 4 << 10
	// Each table has clientCount clients of its own.
	clientCount = 8
)

// benchmark holds the flags and the cluster.
type benchmark struct {
	binary, directory, sourceDirectory, primaryDirectory string
	sizeMiB, memoryMiB, nodeCoreCount                    int
	replicaCount                                         int
	writeRate, otherRate                                 float64
	baseline, outage                                     time.Duration
	losesSource                                          bool
	isIsolated                                           bool

	output  io.Writer
	cluster *devcluster.Cluster
	admin   client.Admin
	targets []loadgen.Target
	// removed is the voter that the copy replaces.
	removed *devcluster.Process
	// voters are the nodes that have the large partition at first.
	voters []string
}

// NewCommand returns the benchmark's command.
func NewCommand() *cobra.Command {
	var b benchmark
	command := &cobra.Command{
		Use: "rebuild --keelson BINARY", Short: "Measure the copy of a large replica under load, with a second failure",
		Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			b.output = command.OutOrStdout()
			return b.runBenchmark(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&b.binary, "keelson", "keelson", "the keelson executable")
	flags.StringVar(&b.directory, "directory", "", "the parent of the temporary directory, with space for --replicas replicas")
	flags.StringVar(&b.sourceDirectory, "source-directory", "",
		"the same for the remaining voters, so that the new replica has its disk to itself (default: --directory)")
	flags.StringVar(&b.primaryDirectory, "primary-directory", "", "the same for the primary (default: --source-directory)")
	flags.BoolVar(&b.losesSource, "lose-source", false,
		"drain the first voter, and lose the second for good, so that the quorum stays and two replicas are copied")
	flags.IntVar(&b.sizeMiB, "size-mib", 20<<10, "size of the replica")
	flags.IntVar(&b.replicaCount, "replicas", 3, "replicas of the large partition: 3, with which the second failure takes its quorum, or 5")
	flags.IntVar(&b.memoryMiB, "memory-mib", 1024, "--memory of each node")
	flags.IntVar(&b.nodeCoreCount, "node-cores", 0, "cores of each of the 7 nodes (0: they share all)")
	flags.Float64Var(&b.writeRate, "write-rate", 3000, "writes a second to the large partition")
	flags.Float64Var(&b.otherRate, "other-rate", 3000, "operations a second on the other table")
	flags.DurationVar(&b.baseline, "baseline", 30*time.Second, "length of the load before the first failure")
	flags.DurationVar(&b.outage, "outage", 10*time.Second, "time for which the second voter is down")
	flags.BoolVar(&b.isIsolated, "isolated", false, "")
	_ = flags.MarkHidden("isolated")
	return command
}

func (b *benchmark) runBenchmark(ctx context.Context) (err error) {
	if b.replicaCount != 3 && b.replicaCount != 5 || b.sizeMiB < 1 || b.baseline < time.Second {
		return fmt.Errorf("--replicas is %d, --size-mib %d and --baseline %v, expected 3 or 5, at least 1, and at least 1s",
			b.replicaCount, b.sizeMiB, b.baseline)
	}
	if !b.isIsolated {
		return rig.RunIsolatedCopy(ctx)
	}
	if err := rig.EnableLoopback(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(b.directory, "rebuild")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	for _, other := range []*string{&b.sourceDirectory, &b.primaryDirectory} {
		if *other == "" {
			continue
		}
		if *other, err = os.MkdirTemp(*other, "rebuild"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(*other)) }()
	}
	diskRate, err := measureDiskRate(directory)
	if err != nil {
		return err
	}
	if err := b.startCluster(directory); err != nil {
		return err
	}
	defer b.cluster.Close()
	store, err := client.New(b.cluster.ListEndpoints())
	if err != nil {
		return err
	}
	defer store.Close()
	b.admin = store.GetAdmin()
	if err := b.prepareTables(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, loadgen.CloseTargets(b.targets)) }()
	measured, err := b.measureRebuild(ctx)
	if err != nil {
		return err
	}
	return b.writeReport(measured, diskRate)
}

func (b *benchmark) startCluster(directory string) error {
	cores, err := rig.ListAllowedCores()
	if err != nil {
		return err
	}
	if nodeCount*b.nodeCoreCount >= len(cores) {
		return fmt.Errorf("--node-cores is %d, but %d cores are allowed for %d nodes and the load", b.nodeCoreCount, len(cores), nodeCount)
	}
	b.cluster, err = devcluster.Start(devcluster.Options{
		Shape: devcluster.Shape{
			NodeCount: nodeCount, RackCount: nodeCount, PartitionCount: otherPartitionCount, ReplicaCount: otherReplicaCount, BasePort: basePort,
		},
		Binary: b.binary, Directory: directory,
		Configure: func(spec *devcluster.Spec) {
			if spec.Role != devcluster.RoleNode {
				return
			}
			spec.Flags = []string{"--memory", fmt.Sprint(b.memoryMiB, "MiB")}
			if b.nodeCoreCount > 0 {
				spec.Prefix = cores[spec.Index*b.nodeCoreCount:][:b.nodeCoreCount].FormatPrefix()
			}
		},
	})
	return err
}

func (b *benchmark) prepareTables(ctx context.Context) (err error) {
	ready, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := b.cluster.WaitReady(ready); err != nil {
		return err
	}
	request := &keelsonv1.CreateTableRequest{
		Name: largeTable, PartitionCount: 1, ReplicaCount: uint32(b.replicaCount),
		Settings: &keelsonv1.TableSettings{SplitBytes: new(int64), SplitOperationsPerSecond: new(uint32)},
	}
	if _, err := b.admin.CreateTable(ready, request); err != nil {
		return err
	}
	if err := b.selectVoters(ready); err != nil {
		return err
	}
	system := loadgen.Cluster{Protocol: loadgen.ProtocolNative, Endpoints: b.cluster.ListEndpoints()}
	b.targets, err = loadgen.OpenTargets(2*clientCount, func(index int) (loadgen.Target, error) { return system.OpenTarget(ctx, index) })
	if err != nil {
		return err
	}
	bulk, err := loadgen.NewWorkload(loadgen.Parameters{
		Name: "kv", Table: largeTable, KeyPrefix: "bulk", KeyCount: uint64(b.sizeMiB) << 20 / bulkValueBytes, ValueSize: bulkValueBytes,
	})
	if err != nil {
		return err
	}
	return loadgen.Preload(ctx, bulk, b.targets, loadgen.KeyPassOptions{})
}

// selectVoters sets b.removed to the last secondary, which a copy asks last, and moves the data of the other voters.
func (b *benchmark) selectVoters(ctx context.Context) error {
	described, err := b.waitForPartition(ctx, isHealthy)
	if err != nil {
		return err
	}
	for _, replica := range slices.Backward(described.Replicas) {
		b.voters = append(b.voters, replica.Node)
		directory := b.sourceDirectory
		if replica.Node == described.Primary {
			directory = cmp.Or(b.primaryDirectory, directory)
		} else if b.removed == nil {
			b.removed, directory = b.cluster.FindProcess(replica.Node), ""
		}
		if directory == "" {
			continue
		}
		if err := moveData(ctx, b.cluster.FindProcess(replica.Node), filepath.Join(directory, replica.Node)); err != nil {
			return fmt.Errorf("move the data of %s: %w", replica.Node, err)
		}
	}
	// A planned stop moves the primary.
	if _, err = b.waitForPartition(ctx, isHealthy); err != nil {
		return err
	}
	_, err = b.waitForPartition(ctx, func(current *keelsonv1.DescribePartitionResponse) bool {
		if current.Primary != described.Primary {
			_, _ = b.admin.MovePrimary(ctx, &keelsonv1.MovePrimaryRequest{Table: largeTable, Node: described.Primary}) // It is repeated.
		}
		return current.Primary == described.Primary
	})
	return err
}

func moveData(ctx context.Context, node *devcluster.Process, directory string) error {
	if err := node.Stop(ctx); err != nil {
		return err
	}
	if err := os.CopyFS(directory, os.DirFS(node.DataDirectory)); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(node.DataDirectory), os.Symlink(directory, node.DataDirectory), node.Start())
}
