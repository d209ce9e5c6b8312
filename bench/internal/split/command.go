// Package split measures what the split of a partition costs its callers, and how much disk space it takes.
package split

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	nodeCount = 3
	// basePort is free, because the cluster has its own network namespace.
	basePort  = 10_000
	tableName = "split"
	mebibyte  = 1 << 20
	// afterSplitDuration extends each measurement over the deletion of the parent and the calls that have waited.
	afterSplitDuration = 500 * time.Millisecond
)

// benchmark holds the flags and the cluster.
type benchmark struct {
	binary, directory                   string
	partitionCount, sizeMiB, splitCount int
	callerCount, rate                   int
	baselineDuration, settleDuration    time.Duration
	isIsolated                          bool

	output  io.Writer
	cluster *devcluster.Cluster
	table   *table
}

// NewCommand returns the benchmark's command.
func NewCommand() *cobra.Command {
	var b benchmark
	command := &cobra.Command{
		Use: "split --keelson BINARY", Short: "Measure the pause and the disk space of splits", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			b.output = command.OutOrStdout()
			return b.runBenchmark(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&b.binary, "keelson", "", "keelson executable")
	flags.StringVar(&b.directory, "directory", "", "empty directory for data and logs, which is kept (default: a temporary one)")
	flags.IntVar(&b.partitionCount, "partitions", 4, "initial partitions of the table")
	flags.IntVar(&b.sizeMiB, "size-mib", 64, "preloaded size of each initial partition")
	flags.IntVar(&b.splitCount, "splits", 4, "splits in the order of the partitions' indexes, so the initial partitions come first")
	flags.IntVar(&b.callerCount, "callers", 32, "concurrent callers")
	flags.IntVar(&b.rate, "rate", 5000, "maximum calls/s of all callers; 0 is unlimited")
	flags.DurationVar(&b.baselineDuration, "baseline", time.Second, "duration of the load before each split")
	flags.DurationVar(&b.settleDuration, "settle", 10*time.Second, "time without load before each measurement of the disk space")
	flags.BoolVar(&b.isIsolated, "isolated", false, "")
	flags.Lookup("isolated").Hidden = true
	return command
}

func (b *benchmark) runBenchmark(ctx context.Context) (err error) {
	switch {
	case b.binary == "":
		return errors.New("--keelson is required")
	case min(b.partitionCount, b.sizeMiB, b.splitCount, b.callerCount) < 1 || b.rate < 0 || b.baselineDuration <= 0:
		return errors.New("--partitions, --size-mib, --splits, --callers and --baseline must be positive, and --rate at least 0")
	case !b.isIsolated:
		return rig.RunIsolatedCopy(ctx)
	}
	if err := rig.EnableLoopback(); err != nil {
		return err
	}
	if b.directory == "" {
		if b.directory, err = os.MkdirTemp("", "keelson-split-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(b.directory)) }()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if b.cluster, err = devcluster.Start(devcluster.Options{
		Shape:  devcluster.Shape{NodeCount: nodeCount, RackCount: nodeCount, PartitionCount: 1, BasePort: basePort},
		Binary: b.binary, Directory: b.directory,
		OnExit: func(process *devcluster.Process, err error) {
			cancel(errors.Join(fmt.Errorf("%s has exited; end of its log:\n%s", process.Name, process.ReadLogTail(20)), err))
		},
	}); err != nil {
		return err
	}
	defer b.cluster.Close()
	err = b.runOnCluster(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

func (b *benchmark) runOnCluster(ctx context.Context) error {
	readyContext, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := b.cluster.WaitReady(readyContext); err != nil {
		return err
	}
	store, err := client.New(b.cluster.ListEndpoints())
	if err != nil {
		return err
	}
	defer store.Close()
	if _, err := store.GetAdmin().CreateTable(ctx, &keelsonv1.CreateTableRequest{
		Name: tableName, PartitionCount: uint32(b.partitionCount),
		Settings: &keelsonv1.TableSettings{SplitBytes: new(int64), SplitOperationsPerSecond: new(uint32)},
	}); err != nil {
		return err
	}
	b.table = newTable(store.SelectTable(tableName), b.partitionCount, b.sizeMiB*mebibyte)
	if err := b.table.preloadItems(ctx); err != nil {
		return err
	}
	bytesBefore, err := b.measureSettledBytes(ctx)
	if err != nil {
		return err
	}
	peakBytes, err := b.measureSplits(ctx)
	if err != nil {
		return err
	}
	bytesAfter, err := b.measureSettledBytes(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(b.output, "data of a node: %.0f MiB before, at most %.0f MiB after a split, %.0f MiB at the end; the load has written %d MiB\n",
		bytesBefore/mebibyte, peakBytes/mebibyte, bytesAfter/mebibyte, b.table.countWrites()*valueBytes/mebibyte)
	return b.table.verifyItems(ctx)
}

// measureSplits returns the highest result of measureNodeBytes after a split.
func (b *benchmark) measureSplits(ctx context.Context) (peakBytes float64, _ error) {
	fmt.Fprintln(b.output, "partition  split s  calls/s before  calls/s during  longest call before  longest call during")
	var baselines, pauses []time.Duration
	for index := range uint32(b.splitCount) {
		baseline, err := b.table.runLoadDuring(ctx, index, b.callerCount, b.rate, func() error { return sleepFor(ctx, b.baselineDuration) })
		if err != nil {
			return 0, err
		}
		during, err := b.table.runLoadDuring(ctx, index, b.callerCount, b.rate, func() error { return b.splitPartition(ctx, index) })
		if err != nil {
			return 0, fmt.Errorf("split of partition %d: %w", index, err)
		}
		fmt.Fprintf(b.output, "%9d  %7.2f  %14.0f  %14.0f  %19s  %19s\n", index, (during.duration - afterSplitDuration).Seconds(),
			baseline.computeRate(), during.computeRate(), formatMilliseconds(baseline.maxLatency), formatMilliseconds(during.maxLatency))
		baselines, pauses = append(baselines, baseline.maxLatency), append(pauses, during.maxLatency)
		nodeBytes, err := b.measureNodeBytes()
		if err != nil {
			return 0, err
		}
		peakBytes = max(peakBytes, nodeBytes)
	}
	fmt.Fprintf(b.output, "longest call before a split: %s\npause: %s\n", formatPercentiles(baselines), formatPercentiles(pauses))
	return peakBytes, nil
}

func (b *benchmark) splitPartition(ctx context.Context, index uint32) error {
	for {
		response, err := b.table.store.GetAdmin().SplitPartition(ctx, &keelsonv1.SplitPartitionRequest{Table: tableName, Partition: index})
		if err != nil {
			return err
		}
		if response.Complete {
			return sleepFor(ctx, afterSplitDuration)
		}
	}
}

func (b *benchmark) measureSettledBytes(ctx context.Context) (float64, error) {
	if err := sleepFor(ctx, b.settleDuration); err != nil {
		return 0, err
	}
	return b.measureNodeBytes()
}

// measureNodeBytes returns the size of the largest node's data, without its WAL and its ballast.
func (b *benchmark) measureNodeBytes() (maxBytes float64, _ error) {
	for _, process := range b.cluster.ListProcesses(devcluster.RoleNode) {
		dataBytes, _, err := rig.MeasureDataDirectory(process.DataDirectory)
		if err != nil {
			return 0, err
		}
		maxBytes = max(maxBytes, dataBytes)
	}
	return maxBytes, nil
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", duration.Seconds()*1000)
}

// formatPercentiles uses the nearest rank, so the p99 of fewer than 100 samples is their maximum.
func formatPercentiles(samples []time.Duration) string {
	slices.Sort(samples)
	formatPercentile := func(percent int) string { return formatMilliseconds(samples[(len(samples)*percent+99)/100-1]) }
	return fmt.Sprintf("median %s, p99 %s, maximum %s", formatPercentile(50), formatPercentile(99), formatPercentile(100))
}
