package scale

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const (
	workflowWorkload   = "workflow"
	markerTimeout      = time.Minute
	markerPollInterval = time.Second
)

// dataSet describes the preloaded data of all generators. Each generator that has preloaded its share stores a marker
// item in the table, and no generator starts its load until it has read them all: the workloads count an absent
// preloaded key as a wrong answer.
type dataSet struct {
	plan          loadgen.Plan
	cluster       loadgen.Cluster
	workflowCount uint64
	// isInShare, if not nil, selects the keys of the preload in place of the generator's index.
	isInShare func(key string) bool
}

func (d *dataSet) bindFlags(command *cobra.Command) {
	flags := command.Flags()
	d.plan.BindFlags(flags)
	d.cluster.BindFlags(flags)
	flags.Lookup("phases").Hidden = true
	flags.Uint64Var(&d.workflowCount, "workflows", 0, "number of preloaded workflows")
}

func newPreloadCommand() *cobra.Command {
	var d dataSet
	command := &cobra.Command{
		Use: "preload", Short: "Write one generator's share of the keys and workflows, and mark it as complete", Args: cobra.NoArgs,
		Long: "Writes one generator's share of the keys and workflows, and marks it as complete. Workflows need `keelson bench worker`.",
		RunE: func(command *cobra.Command, _ []string) error {
			return d.preloadShare(command.Context(), command.OutOrStdout())
		},
	}
	d.bindFlags(command)
	return command
}

func (d *dataSet) getWorkflowParameters() loadgen.Parameters {
	return loadgen.Parameters{Name: workflowWorkload, Table: d.plan.Table, KeyCount: d.workflowCount, Shared: true}
}

// getMarkerKey returns the partition key of the markers. It holds every parameter that determines a share.
func (d *dataSet) getMarkerKey() string {
	return fmt.Sprintf("preloaded/%s/prefix=%s/keys=%d/items=%d/workflows=%d/generators=%d",
		d.plan.Name, d.plan.KeyPrefix, d.plan.KeyCount, d.plan.ItemCount, d.workflowCount, d.plan.GeneratorCount)
}

func (d *dataSet) preloadShare(ctx context.Context, output io.Writer) error {
	if err := d.plan.ResolveFlags(); err != nil {
		return err
	}
	native, err := d.cluster.NewClient()
	if err != nil {
		return err
	}
	defer native.Close()
	workloads := []loadgen.Parameters{d.plan.Parameters}
	if d.workflowCount > 0 {
		workloads = append(workloads, d.getWorkflowParameters())
	}
	pass := loadgen.KeyPassOptions{Concurrency: d.plan.Concurrency, GeneratorIndex: d.plan.GeneratorIndex, GeneratorCount: d.plan.GeneratorCount}
	if d.isInShare != nil {
		pass = loadgen.KeyPassOptions{Concurrency: d.plan.Concurrency, IsSelected: d.isInShare}
	}
	for _, parameters := range workloads {
		start := time.Now()
		workload, err := loadgen.NewWorkload(parameters)
		if err != nil {
			return err
		}
		if err := loadgen.Preload(ctx, workload, []loadgen.Target{loadgen.NewNativeTarget(native)}, pass); err != nil {
			return err
		}
		fmt.Fprintf(output, "preloaded share %d of %s in %.1f s\n", d.plan.GeneratorIndex, parameters.Name, time.Since(start).Seconds())
	}
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	if _, err := native.SelectTable(d.plan.Table).Put(ctx, d.getMarkerKey(), fmt.Sprint(d.plan.GeneratorIndex), nil); err != nil {
		return fmt.Errorf("mark the preload as complete: %w", err)
	}
	return nil
}

// waitForPreload repeats checkPreload until the warmup begins.
func (d *dataSet) waitForPreload(ctx context.Context, native *client.Client) error {
	for {
		err := d.checkPreload(ctx, native)
		if err == nil || time.Until(d.plan.Start) < d.plan.Warmup+markerPollInterval || !wait.Sleep(ctx, markerPollInterval) {
			return err
		}
	}
}

// checkPreload fails unless every generator has marked its share as complete.
func (d *dataSet) checkPreload(ctx context.Context, native *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	isComplete := map[string]bool{}
	for marker, err := range native.SelectTable(d.plan.Table).ScanAll(ctx, d.getMarkerKey(), client.ScanOptions{}) {
		if err != nil {
			return fmt.Errorf("read the preload markers: %w", err)
		}
		isComplete[marker.SortKey] = true
	}
	for index := range d.plan.GeneratorCount {
		if !isComplete[fmt.Sprint(index)] {
			return fmt.Errorf("%d of %d shares of %q are preloaded; run `scale preload` with the same flags and --generator-index %d",
				len(isComplete), d.plan.GeneratorCount, d.getMarkerKey(), index)
		}
	}
	return nil
}
