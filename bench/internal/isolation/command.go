// Package isolation measures a victim, which is a steady load of one table, beside each of several abusers. An abuser is
// a workload that tries to monopolize one queue, pool, budget or lock of the nodes.
package isolation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	nodeCount      = 3
	partitionCount = 24
	// basePort is free, because the cluster has its own network namespace.
	basePort     = 10_000
	readyTimeout = time.Minute
)

// benchmark holds the flags and the cluster.
type benchmark struct {
	binary, directory, profilePrefix string
	scenarioNames                    []string
	nodeCoreCount, memoryMiB         int
	shipmentCount, rate, stepRate    int
	duration                         time.Duration
	abuserSettings                   keelsonv1.TableSettings
	isIsolated                       bool

	output                              io.Writer
	nodeCores, victimCores, abuserCores rig.Cores
	cluster                             *devcluster.Cluster
	endpoints, httpEndpoints            []string
	admin                               client.Admin
	// epoch is the time from which the victim's shipments arrive.
	epoch time.Time
}

// NewCommand returns the benchmark's command.
func NewCommand() *cobra.Command {
	var b benchmark
	command := &cobra.Command{
		Use: "isolation --keelson BINARY", Short: "Measure a steady workload beside each abusive one",
		Long: describeScenarios(), Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			b.output = command.OutOrStdout()
			return b.runBenchmark(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&b.binary, "keelson", "", "keelson executable, which also generates the victim's load")
	flags.StringVar(&b.directory, "directory", "", "empty directory for data and logs, which is kept (default: a temporary one)")
	flags.StringSliceVarP(&b.scenarioNames, "scenarios", "s", nil, "scenarios in their order (default: all)")
	flags.IntVar(&b.nodeCoreCount, "node-cores", 1, "cores of each of the 3 nodes; 0 lets all processes share all cores")
	flags.IntVar(&b.memoryMiB, "memory-mib", 512, "--memory of each node")
	flags.IntVar(&b.shipmentCount, "shipments", 100_000, "preloaded shipments of the victim, which has a tenth as many workflows")
	flags.IntVar(&b.rate, "rate", 9000, "tracking operations/s of the victim")
	flags.IntVar(&b.stepRate, "step-rate", 1000, "workflow steps/s of the victim")
	flags.Uint32Var(&b.abuserSettings.NodeOperationsPerSecond, "node-operations-per-second", 0, "quota of each abuser's table")
	flags.Int64Var(&b.abuserSettings.NodeBytesPerSecond, "node-bytes-per-second", 0, "quota of each abuser's table")
	flags.DurationVarP(&b.duration, "duration", "d", 10*time.Second, "length of each measurement")
	flags.StringVar(&b.profilePrefix, "profile", "", "write each node's profiles to PREFIX-SCENARIO-NODE.cpu and .heap")
	flags.BoolVar(&b.isIsolated, "isolated", false, "")
	flags.Lookup("isolated").Hidden = true
	command.AddCommand(newAbuseCommand(), newExitingWorkerCommand())
	return command
}

func describeScenarios() string {
	var text strings.Builder
	text.WriteString("Starts a cluster in a network namespace, and measures the victim alone and then in each scenario.\n" +
		"The exit status is not 0 after a wrong answer or a server's exit.\n\nScenarios:")
	for _, listed := range abusers {
		fmt.Fprintf(&text, "\n  %-20s %s", listed.name, listed.description)
	}
	fmt.Fprintf(&text, "\n  %-20s %s", restartScenario, "each node gets SIGTERM and restarts, while the victim's load is bursty")
	return text.String()
}

func (b *benchmark) resolveFlags() error {
	if b.scenarioNames == nil {
		for _, listed := range abusers {
			b.scenarioNames = append(b.scenarioNames, listed.name)
		}
		b.scenarioNames = append(b.scenarioNames, restartScenario)
	}
	for _, name := range b.scenarioNames {
		if _, err := findAbuser(name); err != nil && name != restartScenario {
			return err
		}
	}
	cores, err := rig.ListAllowedCores()
	serverCoreCount := nodeCount * b.nodeCoreCount
	switch {
	case err != nil:
		return err
	case b.binary == "":
		return errors.New("--keelson is required")
	case min(b.rate, b.stepRate, b.memoryMiB) < 1 || b.shipmentCount < 10 || b.nodeCoreCount < 0 || b.duration < time.Second:
		return errors.New("--rate, --step-rate and --memory-mib must be at least 1, --shipments 10, --node-cores 0 and --duration 1s")
	case b.nodeCoreCount == 0:
		b.nodeCores, b.victimCores, b.abuserCores = cores, cores, cores
	case len(cores) < serverCoreCount+2:
		return fmt.Errorf("%d cores are allowed, and --node-cores %d needs %d", len(cores), b.nodeCoreCount, serverCoreCount+2)
	default:
		b.nodeCores, cores = cores[:serverCoreCount], cores[serverCoreCount:]
		b.abuserCores, b.victimCores = cores[len(cores)-len(cores)/2:], cores[:len(cores)-len(cores)/2]
	}
	return nil
}

func (b *benchmark) runBenchmark(ctx context.Context) (err error) {
	if err := b.resolveFlags(); err != nil {
		return err
	}
	if !b.isIsolated {
		return rig.RunIsolatedCopy(ctx)
	}
	if err := rig.EnableLoopback(); err != nil {
		return err
	}
	if b.directory == "" {
		if b.directory, err = os.MkdirTemp("", "keelson-isolation-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(b.directory)) }()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if b.cluster, err = devcluster.Start(devcluster.Options{
		Shape:  devcluster.Shape{NodeCount: nodeCount, RackCount: nodeCount, WorkerCount: 1, PartitionCount: partitionCount, BasePort: basePort},
		Binary: b.binary, Directory: b.directory, Configure: b.configureProcess,
		OnExit: func(process *devcluster.Process, err error) {
			cancel(errors.Join(fmt.Errorf("%s has exited; end of its log:\n%s", process.Name, process.ReadLogTail(20)), err))
		},
	}); err != nil {
		return err
	}
	defer b.cluster.Close()
	err = b.runScenarios(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

func (b *benchmark) configureProcess(spec *devcluster.Spec) {
	spec.Prefix = b.victimCores.FormatPrefix()
	switch spec.Role {
	case devcluster.RoleNode:
		cores := b.nodeCores
		if b.nodeCoreCount > 0 {
			cores = cores[spec.Index*b.nodeCoreCount:][:b.nodeCoreCount]
		}
		spec.Prefix, spec.Flags = cores.FormatPrefix(), []string{"--memory", fmt.Sprint(b.memoryMiB, "MiB")}
		b.endpoints = append(b.endpoints, fmt.Sprint(spec.Host, ":", spec.Port))
		b.httpEndpoints = append(b.httpEndpoints, fmt.Sprint(spec.Host, ":", spec.HTTPPort))
	case devcluster.RoleWorker:
		spec.Command = []string{b.binary, "bench", "worker", "--endpoints", strings.Join(b.endpoints, ",")}
	case devcluster.RoleManager:
	}
}

func (b *benchmark) runScenarios(ctx context.Context) error {
	if err := b.waitUntilReady(ctx); err != nil {
		return err
	}
	adminClient, err := client.New(b.endpoints, client.WithDefaultTimeout(readyTimeout))
	if err != nil {
		return err
	}
	defer adminClient.Close()
	b.admin, b.epoch = adminClient.GetAdmin(), time.Now()
	if err := b.preloadVictim(ctx); err != nil {
		return err
	}
	baseline, err := b.measureBaseline(ctx)
	if err != nil {
		return err
	}
	for index, name := range b.scenarioNames {
		if name == restartScenario {
			err = b.measureRestarts(ctx)
		} else {
			err = b.measureAbuser(ctx, name, fmt.Sprint("abuser-", index), baseline)
		}
		if err != nil {
			return fmt.Errorf("scenario %s: %w", name, err)
		}
	}
	return nil
}

func (b *benchmark) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return b.cluster.WaitReady(ctx)
}

// measureBaseline returns the median p99 of each class in three runs without an abuser.
func (b *benchmark) measureBaseline(ctx context.Context) (baseline classLatencies, _ error) {
	const runCount = 3
	writeHeader(b.output)
	var samples [len(baseline)][]float64
	for range runCount {
		measured, err := b.measureVictim(ctx, "alone", false)
		if err != nil {
			return baseline, err
		}
		measured.writeRow(b.output, nil, "")
		for index, p99 := range measured.getP99s() {
			samples[index] = append(samples[index], p99)
		}
	}
	for index, values := range samples {
		slices.Sort(values)
		baseline[index] = values[runCount/2]
	}
	return baseline, nil
}
