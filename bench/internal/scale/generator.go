package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/checker"
	"github.com/dilworth-freight/keelson/internal/loadgen"
	"github.com/dilworth-freight/keelson/internal/verify"
)

// generator is one machine's share of the load.
type generator struct {
	plan             loadgen.Plan
	cluster          loadgen.Cluster
	faultTexts       []string
	collectorAddress string
	stepRate         float64
	workflowCount    uint64
	historyRate      int
	finalTimeout     time.Duration
	logPatterns      []string
}

func newLoadCommand() *cobra.Command {
	var g generator
	command := &cobra.Command{
		Use: "load", Short: "Run one generator and upload its results to the collector", Args: cobra.NoArgs,
		Long: "Runs one generator and uploads its results to the collector. Preload the data first, with `keelson bench --phases preload`.",
		RunE: func(command *cobra.Command, _ []string) error { return g.runAndUpload(command.Context()) },
	}
	flags := command.Flags()
	g.plan.BindFlags(flags)
	g.cluster.BindFlags(flags)
	bindFaultFlag(flags, &g.faultTexts)
	flags.Lookup("phases").Hidden = true
	flags.StringVar(&g.collectorAddress, "collector", "", "HOST:PORT of the collector")
	flags.Float64Var(&g.stepRate, "step-rate", 0, "steps/s of the workflow workload beside the main one")
	flags.Uint64Var(&g.workflowCount, "workflows", 0, "number of preloaded workflows (default: the workload's)")
	flags.IntVar(&g.historyRate, "history-rate", 10, "operations/s of the recorded load of `keelson verify`; 0 records no history")
	flags.DurationVar(&g.finalTimeout, "final-timeout", 30*time.Second, "time for the history's final reads")
	flags.StringSliceVar(&g.logPatterns, "node-logs", nil, "patterns of this machine's node logs, as for `keelson verify`")
	return command
}

func (g *generator) runAndUpload(ctx context.Context) error {
	if g.collectorAddress == "" || g.plan.Start.IsZero() {
		return errors.New("--collector and --start-at are required")
	}
	if err := g.plan.ResolveFlags(); err != nil {
		return err
	}
	record := &Record{}
	err := g.runLoad(ctx, record)
	if err != nil {
		record.Failure = err.Error()
	}
	return errors.Join(err, uploadRecord(ctx, g.collectorAddress, record))
}

func (g *generator) runLoad(ctx context.Context, record *Record) error {
	defer loadgen.ReduceGarbageCollection()()
	native, err := g.cluster.NewClient()
	if err != nil {
		return err
	}
	defer native.Close()
	// The first target shares the history's client, so that a machine has one connection to each node.
	targets, err := loadgen.OpenTargets(g.plan.ClientCount, func(index int) (loadgen.Target, error) {
		if index == 0 && g.cluster.Protocol == loadgen.ProtocolNative {
			return loadgen.NewNativeTarget(native), nil
		}
		return g.cluster.OpenTarget(ctx, index)
	})
	if err != nil {
		return err
	}
	defer func() { _ = loadgen.CloseTargets(targets) }() // Every operation has ended, so a failure affects no result.
	observed, recorder, err := g.observeTargets(ctx, native, targets)
	if err != nil {
		return err
	}
	var history *verify.Load
	if g.historyRate > 0 {
		table, _, err := verify.FetchTable(ctx, native, g.plan.Table)
		if err != nil {
			return err
		}
		history = verify.StartLoad([]verify.Client{verify.NewNativeClient(native)}, table,
			verify.Options{KeyCount: 2, Rate: g.historyRate, ValueBytes: 24, Seed: rand.Uint64()})
		defer history.Stop()
	}
	if record.Result, err = g.runWorkloads(ctx, observed); err != nil {
		return err
	}
	record.Affected = recorder.calls
	if history != nil {
		record.History, err = g.finishHistory(ctx, history)
	}
	return err
}

// observeTargets wraps targets so that they record the calls to partitions whose primary is now on a victim.
func (g *generator) observeTargets(ctx context.Context, native *client.Client, targets []loadgen.Target) ([]loadgen.Target, *affectedRecorder, error) {
	faults, err := parseFaults(g.faultTexts)
	recorder := &affectedRecorder{calls: make([]AffectedCalls, len(faults))}
	if err != nil || !hasVictims(faults) {
		return targets, recorder, err
	}
	if recorder.layout, err = native.SelectTable(g.plan.Table).GetLayout(ctx); err != nil {
		return nil, nil, fmt.Errorf("fetch the layout of table %q: %w", g.plan.Table, err)
	}
	for _, fault := range faults {
		recorder.victims = append(recorder.victims, fault.Victims)
	}
	// Only the manager knows the racks. If all victims are nodes, a thousand generators need not ask it at once.
	if !areAllVoters(recorder.layout, slices.Concat(recorder.victims...)) {
		if recorder.victims, err = resolveVictims(ctx, native, faults); err != nil {
			return nil, nil, err
		}
	}
	for _, fault := range faults {
		recorder.faultTimes = append(recorder.faultTimes, g.plan.Start.Add(fault.After))
	}
	observed := slices.Clone(targets)
	for index, target := range targets {
		observed[index] = observedTarget{Target: target, recorder: recorder}
	}
	return observed, recorder, nil
}

func areAllVoters(layout client.Layout, names []string) bool {
	for _, name := range names {
		if !slices.ContainsFunc(layout.Routes, func(route client.Route) bool { return slices.Contains(route.Voters, name) }) {
			return false
		}
	}
	return true
}

// runWorkloads runs the main workload and the workflow steps at the same time, and merges their results.
func (g *generator) runWorkloads(ctx context.Context, targets []loadgen.Target) (*loadgen.Result, error) {
	var result, steps *loadgen.Result
	group, ctx := errgroup.WithContext(ctx)
	startWorkload := func(output **loadgen.Result, parameters loadgen.Parameters, options loadgen.Options) {
		group.Go(func() error {
			workload, err := loadgen.NewWorkload(parameters)
			if err == nil {
				*output, err = loadgen.Run(ctx, workload, targets, options)
			}
			return err
		})
	}
	startWorkload(&result, g.plan.Parameters, g.plan.Options)
	if g.stepRate > 0 {
		options := g.plan.Options
		options.Rate, options.RateChanges, options.Seed = g.stepRate, nil, 0
		startWorkload(&steps, loadgen.Parameters{Name: "workflow", Table: g.plan.Table, KeyCount: g.workflowCount, Shared: true}, options)
	}
	if err := group.Wait(); err != nil || steps == nil {
		return result, err
	}
	steps.GeneratorCount, steps.ClientCount = 0, 0
	return result, result.MergeResult(steps)
}

func (g *generator) finishHistory(ctx context.Context, load *verify.Load) (*checker.History, error) {
	ctx, cancel := context.WithTimeout(ctx, g.finalTimeout)
	defer cancel()
	history, err := load.Finish(ctx)
	primaries, logErr := verify.ReadPrimaries(g.logPatterns...)
	history.Primaries = primaries
	return history, errors.Join(err, logErr)
}
