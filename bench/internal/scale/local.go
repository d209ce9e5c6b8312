package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// localBasePort is free, because the cluster has its own network namespace.
	localBasePort      = 10_000
	preloadConcurrency = 2048
	endpointCount      = 40
	readyTimeout       = 5 * time.Minute
	// stableDuration without a reconfiguration exceeds the delay of balancing.
	stableDuration = 7 * time.Second
)

// localCluster runs scenarios on a cluster of many processes on this machine.
type localCluster struct {
	binary, directory, outputDirectory                   string
	nodeCount, rackCount, partitionCount, generatorCount int
	keyCount, workflowCount, rate                        int
	// The managers and the clients have machines of their own in production. Among hundreds of nodes, each would get
	// too small a share of the CPU.
	managerCoreCount, clientCoreCount int
	scenarioNames                     []string
	isIsolated                        bool

	output                               io.Writer
	managerCores, clientCores, nodeCores rig.Cores
	cluster                              *devcluster.Cluster
	admin                                *client.Client
}

func newLocalCommand() *cobra.Command {
	var l localCluster
	command := &cobra.Command{
		Use: "local --keelson BINARY", Short: "Start a cluster on this machine and run scenarios under load", Args: cobra.NoArgs,
		Long: "Starts a cluster in a network namespace and runs scenarios under load. The managers get --manager-cores of the allowed cores, " +
			"the generators and workers --client-cores, and the nodes the others. The data is in TMPDIR.",
		RunE: func(command *cobra.Command, _ []string) error {
			l.output = command.OutOrStdout()
			return l.runScenarios(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&l.binary, "keelson", "", "keelson executable")
	flags.StringVar(&l.directory, "directory", "", "empty directory for data and logs, which is kept (default: a temporary one)")
	flags.StringVarP(&l.outputDirectory, "output-dir", "o", "results", "directory for the report of each scenario")
	flags.IntVar(&l.nodeCount, "nodes", 600, "node processes")
	flags.IntVar(&l.rackCount, "racks", 15, "racks")
	flags.IntVar(&l.partitionCount, "partitions", 40_000, "partitions: 60% with 3 replicas, 20% with 4, 20% with 5")
	flags.IntVar(&l.generatorCount, "generators", 4, "generator processes, and as many workers; client-storm needs about 10 files for each client")
	flags.IntVar(&l.managerCoreCount, "manager-cores", 3, "cores of the manager members")
	flags.IntVar(&l.clientCoreCount, "client-cores", 4, "cores of the generators and workers")
	flags.IntVar(&l.keyCount, "keys", 200_000, "preloaded shipments")
	flags.IntVar(&l.workflowCount, "workflows", 200_000, "preloaded workflows")
	flags.IntVar(&l.rate, "rate", 10_000, "operations/s of all generators; workflow steps add 1%")
	flags.StringSliceVarP(&l.scenarioNames, "scenarios", "s", []string{"rack-loss", "leader-loss", "repair"},
		"scenarios in their order, from "+strings.Join(slices.Sorted(maps.Keys(localScenarios)), ", "))
	flags.BoolVar(&l.isIsolated, "isolated", false, "")
	flags.Lookup("isolated").Hidden = true
	return command
}

func (l *localCluster) validateFlags() error {
	for _, name := range l.scenarioNames {
		if localScenarios[name] == nil {
			return fmt.Errorf("unknown scenario %q", name)
		}
	}
	cores, err := rig.ListAllowedCores()
	switch {
	case err != nil:
		return err
	case l.binary == "":
		return errors.New("--keelson is required")
	case len(cores) <= l.managerCoreCount+l.clientCoreCount:
		return fmt.Errorf("%d cores are allowed, and the managers and clients alone take %d", len(cores), l.managerCoreCount+l.clientCoreCount)
	case l.rackCount < 6 || min(l.generatorCount, l.keyCount, l.workflowCount, l.rate, l.managerCoreCount, l.clientCoreCount, l.partitionCount/5) < 1:
		return errors.New("--racks must be at least 6, --partitions at least 5, and the other counts positive")
	}
	l.managerCores, cores = cores[:l.managerCoreCount], cores[l.managerCoreCount:]
	l.clientCores, l.nodeCores = cores[:l.clientCoreCount], cores[l.clientCoreCount:]
	return nil
}

func (l *localCluster) runScenarios(ctx context.Context) (err error) {
	if err := l.validateFlags(); err != nil {
		return err
	}
	if !l.isIsolated {
		return rig.RunIsolatedCopy(ctx)
	}
	if err := rig.EnableLoopback(); err != nil {
		return err
	}
	if l.directory == "" {
		if l.directory, err = os.MkdirTemp("", "keelson-scale-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(l.directory)) }()
	}
	if l.cluster, err = devcluster.Start(devcluster.Options{
		Shape: devcluster.Shape{
			NodeCount: l.nodeCount, RackCount: l.rackCount, WorkerCount: l.generatorCount, PartitionCount: l.partitionCount - l.partitionCount/5*2,
			BasePort: localBasePort,
		},
		Binary: l.binary, Directory: l.directory, Configure: l.configureProcess, OnExit: restartStoppedNode,
	}); err != nil {
		return err
	}
	defer l.cluster.Close()
	if l.admin, err = client.New(l.listEndpoints()); err != nil {
		return err
	}
	defer l.admin.Close()
	if err := l.createData(ctx); err != nil {
		return err
	}
	for index, name := range l.scenarioNames {
		if err := l.runScenario(ctx, fmt.Sprintf("%d-%s", index+1, name), localScenarios[name]); err != nil {
			return fmt.Errorf("scenario %s: %w", name, err)
		}
	}
	return nil
}

// getNodePort returns the native port that devcluster assigns to a node.
func getNodePort(index int) int { return localBasePort + 10 + 2*index }

// listEndpoints returns nodes of the last rack, which no scenario stops.
func (l *localCluster) listEndpoints() (endpoints []string) {
	for index := l.rackCount - 1; index < min(l.nodeCount, endpointCount*l.rackCount); index += l.rackCount {
		endpoints = append(endpoints, fmt.Sprint("127.0.0.1:", getNodePort(index)))
	}
	return endpoints
}

func (l *localCluster) configureProcess(spec *devcluster.Spec) {
	switch spec.Role {
	case devcluster.RoleManager:
		spec.Prefix = l.managerCores.FormatPrefix()
	case devcluster.RoleNode:
		spec.Prefix, spec.Environment = l.nodeCores.FormatPrefix(), []string{"GOMAXPROCS=1"}
	case devcluster.RoleWorker:
		spec.Prefix = l.clientCores.FormatPrefix()
		spec.Command = []string{l.binary, "bench", "worker", "--endpoints", strings.Join(l.listEndpoints(), ",")}
	}
}

// restartStoppedNode does what a service manager would after SIGTERM. A failed start shows as a node that stays down.
func restartStoppedNode(process *devcluster.Process, err error) {
	if err == nil && process.Role == devcluster.RoleNode {
		_ = process.Start()
	}
}

func (l *localCluster) createData(ctx context.Context) error {
	ready, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := l.cluster.WaitReady(ready); err != nil {
		return err
	}
	start := time.Now()
	for _, request := range listTables(l.partitionCount)[1:] {
		if _, err := l.admin.GetAdmin().CreateTable(ready, request); err != nil {
			return err
		}
	}
	if err := l.cluster.WaitReady(ready); err != nil {
		return err
	}
	fmt.Fprintf(l.output, "%d new partitions have primaries after %.1f s\n", l.partitionCount/5*2, time.Since(start).Seconds())
	return l.runGenerators(ctx, "preload", "--concurrency", strconv.Itoa(max(preloadConcurrency/l.generatorCount, 1)))
}

// waitUntilStable waits until no partition lacks a replica and none has been reconfigured for stableDuration.
func waitUntilStable(ctx context.Context, admin client.Admin) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var total uint64
	for changeTime := time.Now(); time.Since(changeTime) < stableDuration; {
		status, err := admin.GetStatus(ctx, &keelsonv1.GetStatusRequest{})
		if err != nil || status.ReconfigurationsTotal != total || status.PartitionsUnderReplicated > 0 {
			total, changeTime = status.GetReconfigurationsTotal(), time.Now()
		}
		if !wait.Sleep(ctx, statusInterval) {
			return errors.Join(fmt.Errorf("the cluster is not stable within %v; its status is {%v}", readyTimeout, status), err)
		}
	}
	return nil
}

// runGenerators runs this program once for each generator.
func (l *localCluster) runGenerators(ctx context.Context, arguments ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for index := range l.generatorCount {
		group.Go(func() error {
			return runProgram(ctx, slices.Concat(l.clientCores.FormatPrefix(), []string{"env", "GOMAXPROCS=2", executable}, arguments, []string{
				"--endpoints", strings.Join(l.listEndpoints(), ","), "--keys", strconv.Itoa(l.keyCount), "--workflows", strconv.Itoa(l.workflowCount),
				"--generator-count", strconv.Itoa(l.generatorCount), "--generator-index", strconv.Itoa(index),
			})...)
		})
	}
	return group.Wait()
}

func runProgram(ctx context.Context, argv ...string) error {
	if output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%.200s: %w\n%s", strings.Join(argv, " "), err, output)
	}
	return nil
}
