package scale

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
)

const verifyConcurrency = 32

// generator is one machine's share of the load.
type generator struct {
	dataSet
	faultTexts       []string
	collectorAddress string
	stepRate         float64
	historyKeyCount  int
	verifiesWrites   bool
	historyRate      int
	finalTimeout     time.Duration
	logPatterns      []string
	// client, if not nil, is the only client, and stays open. The caller has checked the preload.
	client *client.Client
	// workload, if not nil, replaces that of the plan.
	workload loadgen.Workload
	// usage, if not nil, adds a MachineLoad to the record.
	usage *usageSampler
	// extendRecord, if not nil, runs beside the load and sets Record.Billing.
	extendRecord func(context.Context, *Record) error
}

func newLoadCommand() *cobra.Command {
	var g generator
	command := &cobra.Command{
		Use: "load", Short: "Run one generator and upload its results to the collector", Args: cobra.NoArgs,
		Long: "Runs one generator and uploads its results to the collector. It fails unless every `scale preload` has succeeded before the warmup.",
		RunE: func(command *cobra.Command, _ []string) error { return g.runAndUpload(command.Context()) },
	}
	g.bindFlags(command)
	flags := command.Flags()
	bindFaultFlag(flags, &g.faultTexts)
	flags.StringVar(&g.collectorAddress, "collector", "", "HOST:PORT of the collector")
	flags.Float64Var(&g.stepRate, "step-rate", 0, "steps/s of the workflow workload beside the main one")
	flags.BoolVar(&g.verifiesWrites, "verify-writes", false, "after the run, read back every shipment with an acknowledged write")
	flags.IntVar(&g.historyKeyCount, "history-keys", 2, "keys of the recorded load")
	flags.IntVar(&g.historyRate, "history-rate", 10, "operations/s of the recorded load of `keelson verify`; 0 records no history")
	flags.DurationVar(&g.finalTimeout, "final-timeout", 30*time.Second, "time for the history's final reads")
	flags.StringSliceVar(&g.logPatterns, "node-logs", nil, "patterns of this machine's node logs, as for `keelson verify`")
	return command
}

func (g *generator) runAndUpload(ctx context.Context) error {
	if g.collectorAddress == "" || g.plan.Start.IsZero() {
		return errors.New("--collector and --start-at are required")
	}
	if g.stepRate > 0 && g.workflowCount == 0 {
		return errors.New("--step-rate requires --workflows")
	}
	if err := g.plan.ResolveFlags(); err != nil {
		return err
	}
	g.plan.ReportWrongAnswer = func(err error) { slog.Error("check failed", "error", err) }
	record := &Record{}
	var extension errgroup.Group
	if g.extendRecord != nil {
		extension.Go(func() error { return g.extendRecord(ctx, record) })
	}
	err := errors.Join(g.runLoad(ctx, record), extension.Wait())
	if err != nil {
		record.Failure = err.Error()
	}
	return errors.Join(err, uploadRecord(ctx, g.collectorAddress, record))
}

func (g *generator) runLoad(ctx context.Context, record *Record) error {
	defer loadgen.ReduceGarbageCollection()()
	if g.client != nil {
		return g.runOnTargets(ctx, g.client, []loadgen.Target{loadgen.NewNativeTarget(g.client)}, record)
	}
	native, err := g.cluster.NewClient()
	if err != nil {
		return err
	}
	defer native.Close()
	if err := g.waitForPreload(ctx, native); err != nil {
		return err
	}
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
	return g.runOnTargets(ctx, native, targets, record)
}

func (g *generator) runOnTargets(ctx context.Context, native *client.Client, targets []loadgen.Target, record *Record) error {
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
			verify.Options{KeyCount: g.historyKeyCount, Rate: g.historyRate, ValueBytes: 24, Seed: rand.Uint64()})
		defer history.Stop()
	}
	workload := g.workload
	if workload == nil {
		if workload, err = loadgen.NewWorkload(g.plan.Parameters); err != nil {
			return err
		}
	}
	if err := g.measureWorkloads(ctx, workload, observed, record); err != nil {
		return err
	}
	record.Affected = recorder.calls
	if history != nil {
		record.History, err = g.finishHistory(ctx, history)
	}
	if err == nil && g.verifiesWrites {
		record.VerifiedKeyCount, err = loadgen.VerifyWrites(ctx, workload, targets, verifyConcurrency)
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
		observed[index] = observedTarget{Target: target, recordCall: recorder.recordCall}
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

// measureWorkloads sets record.Result and record.Machines.
func (g *generator) measureWorkloads(ctx context.Context, workload loadgen.Workload, targets []loadgen.Target, record *Record) error {
	run := func() (err error) {
		record.Result, err = g.runWorkloads(ctx, workload, targets)
		return err
	}
	if g.usage == nil {
		return run()
	}
	load, err := g.usage.measureDuring(ctx, g.plan.Start, run)
	load.setCalls(record.Result)
	record.Machines = []MachineLoad{load}
	return err
}

// runWorkloads runs the main workload and the workflow steps at the same time, and merges their results.
func (g *generator) runWorkloads(ctx context.Context, workload loadgen.Workload, targets []loadgen.Target) (*loadgen.Result, error) {
	var result, steps *loadgen.Result
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		result, err = loadgen.Run(ctx, workload, targets, g.plan.Options)
		return err
	})
	if g.stepRate > 0 {
		options := g.plan.Options
		options.Rate, options.RateChanges, options.Seed = g.stepRate, nil, 0
		group.Go(func() error {
			workflows, err := loadgen.NewWorkload(g.getWorkflowParameters())
			if err == nil {
				steps, err = loadgen.Run(ctx, workflows, targets, options)
			}
			return err
		})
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
