package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// The phases of a benchmark, in their order.
const (
	PhasePreload = "preload"
	PhaseRun     = "run"
	PhaseVerify  = "verify"
)

// System connects the benchmark command to a system under test.
type System interface {
	// BindFlags declares the flags that locate the system.
	BindFlags(flags *pflag.FlagSet)
	// OpenTarget returns the client instance with the given index.
	OpenTarget(ctx context.Context, index int) (Target, error)
}

// Plan is a benchmark with its phases, as the flags of `keelson bench` describe it.
type Plan struct {
	Parameters
	Options
	ClientCount                    int
	GeneratorIndex, GeneratorCount int
	Phases                         []string

	rateChanges []string
}

// BindFlags declares the flags that set p. Call ResolveFlags after parsing.
func (p *Plan) BindFlags(flags *pflag.FlagSet) {
	timeFormats := []string{time.RFC3339Nano}
	flags.DurationVar(&p.TTL, "ttl", 0, "time to live of the items of the workload expiring (default 1m)")
	flags.StringVarP(&p.Name, "workload", "w", "tracking", "one of "+strings.Join(ListWorkloads(), ", "))
	flags.StringVarP(&p.Table, "table", "t", "default", "table that holds the data")
	flags.StringVar(&p.KeyPrefix, "key-prefix", "", `follows "keelson." in all keys and workflow IDs (default: the workload's name)`)
	flags.Uint64Var(&p.KeyCount, "keys", 0, "number of keys, shipments or workflows (default: the workload's)")
	flags.IntVar(&p.ValueSize, "value-size", 0, "value size in bytes; the median for tracking (default: the workload's)")
	flags.IntVar(&p.ItemCount, "items", 0, "mean preloaded events of a shipment, or items of a scan (default: the workload's)")
	flags.Float64Var(&p.Rate, "rate", 0, "operations/s of an open loop (default: 10000 for tracking and shipment-steps, else a closed loop)")
	flags.StringSliceVar(&p.rateChanges, "rate-change", nil, "later rates of an open loop, such as 10s=50000,20s=10000")
	flags.IntVarP(&p.Concurrency, "concurrency", "c", 0, "operations in flight; with --rate, their limit (default: the workload's)")
	flags.IntVar(&p.ClientCount, "clients", 0, "client instances, each with its own connections (default: the workload's)")
	flags.DurationVarP(&p.Duration, "duration", "d", 10*time.Second, "length of the measurement")
	flags.DurationVar(&p.Warmup, "warmup", time.Second, "load before the measurement")
	flags.DurationVar(&p.Timeout, "timeout", DefaultTimeout, "timeout of one operation, retries included")
	flags.DurationVar(&p.Interval, "interval", DefaultInterval, "resolution of the time series")
	flags.Uint64Var(&p.Seed, "seed", 0, "seed of keys, values and arrival times (default: a fresh one)")
	flags.StringSliceVar(&p.Phases, "phases", []string{PhasePreload, PhaseRun, PhaseVerify}, "phases to execute")
	flags.TimeVar(&p.Start, "start-at", time.Time{}, timeFormats, "RFC 3339 time at which the measurement starts")
	flags.TimeVar(&p.Epoch, "epoch", time.Time{}, timeFormats, "RFC 3339 time from which shipments arrive (default: --start-at)")
	flags.IntVar(&p.GeneratorCount, "generator-count", 1, "number of generators that share the keys")
	flags.IntVar(&p.GeneratorIndex, "generator-index", 0, "index of this generator, which selects its share of the preload")
}

// ResolveFlags fills in the workload's defaults and validates p.
func (p *Plan) ResolveFlags() error {
	const defaultOpenLoopRate = 10_000
	definition, err := GetDefinition(p.Name)
	if err != nil {
		return err
	}
	if definition.OpenLoop && p.Rate == 0 && p.Concurrency == 0 {
		p.Rate = defaultOpenLoopRate
	}
	if p.ClientCount == 0 {
		p.ClientCount = min(definition.ClientCount, cmp.Or(p.Concurrency, definition.ClientCount))
	}
	if p.Epoch.IsZero() {
		p.Epoch = p.Start
	}
	p.Shared = p.GeneratorCount > 1
	if len(p.rateChanges) > 0 {
		if p.RateChanges, err = parseRateChanges(p.rateChanges); err != nil {
			return err
		}
	}
	for _, phase := range p.Phases {
		if phase != PhasePreload && phase != PhaseRun && phase != PhaseVerify {
			return fmt.Errorf("unknown phase %q; the phases are preload, run and verify", phase)
		}
	}
	switch {
	case p.GeneratorIndex < 0 || p.GeneratorIndex >= p.GeneratorCount:
		return fmt.Errorf("generator index %d is not below the generator count %d", p.GeneratorIndex, p.GeneratorCount)
	case len(p.RateChanges) > 0 && p.Rate == 0:
		return errors.New("--rate-change requires --rate")
	}
	if err := p.Validate(); err != nil {
		return err
	}
	if p.ClientCount < 1 {
		return fmt.Errorf("client count %d is below 1", p.ClientCount)
	}
	return nil
}

func parseRateChanges(texts []string) ([]RateChange, error) {
	var changes []RateChange
	for _, text := range texts {
		afterText, rateText, _ := strings.Cut(text, "=")
		after, afterErr := time.ParseDuration(afterText)
		rate, rateErr := strconv.ParseFloat(rateText, 64)
		if afterErr != nil || rateErr != nil {
			return nil, fmt.Errorf("rate change %q does not have the form DURATION=RATE", text)
		}
		changes = append(changes, RateChange{After: after, Rate: rate})
	}
	slices.SortFunc(changes, func(a, b RateChange) int { return cmp.Compare(a.After, b.After) })
	return changes, nil
}

// ExecutePhases runs the plan against system and writes progress lines to progress. If a check fails after the
// measurement, it returns the report together with the error.
func (p *Plan) ExecutePhases(ctx context.Context, system System, progress io.Writer) (*Report, error) {
	workload, err := NewWorkload(p.Parameters)
	if err != nil {
		return nil, err
	}
	targets, err := OpenTargets(p.ClientCount, func(index int) (Target, error) { return system.OpenTarget(ctx, index) })
	if err != nil {
		return nil, err
	}
	defer func() { _ = CloseTargets(targets) }() // Every operation has ended, so a failure affects no result.
	report := &Report{}
	pass := KeyPassOptions{GeneratorIndex: p.GeneratorIndex, GeneratorCount: p.GeneratorCount}
	if p.Rate == 0 && (p.Concurrency > 1 || !slices.Contains(p.Phases, PhaseRun)) {
		pass.Concurrency = p.Concurrency // A latency measurement with one caller keeps the default for its passes.
	}
	if slices.Contains(p.Phases, PhasePreload) {
		fmt.Fprintf(progress, "preloading %d keys\n", workload.GetParameters().KeyCount)
		start := time.Now()
		if err := Preload(ctx, workload, targets, pass); err != nil {
			return nil, err
		}
		report.PreloadSeconds = time.Since(start).Seconds()
	}
	if slices.Contains(p.Phases, PhaseRun) {
		if p.Rate > 0 {
			if err := ConnectTargets(ctx, targets, p.Table); err != nil {
				return nil, err
			}
		}
		options := p.Options
		options.ReportProgress = func(elapsed time.Duration, successCount, errorCount int64) {
			fmt.Fprintf(progress, "%4.0f s of %.0f s: %d operations, %d errors\n", elapsed.Seconds(), p.Duration.Seconds(), successCount, errorCount)
		}
		result, err := Run(ctx, workload, targets, options)
		if err != nil {
			return nil, err
		}
		report.SetResult(result)
		if err := result.CheckAnswers(); err != nil {
			return report, err
		}
	}
	if slices.Contains(p.Phases, PhaseVerify) {
		start := time.Now()
		if _, isTracking := workload.(*trackingWorkload); isTracking {
			var keyCount int64
			keyCount, err = VerifyWrites(ctx, workload, targets, pass.Concurrency)
			fmt.Fprintf(progress, "read %d written shipments back\n", keyCount)
		} else {
			err = Verify(ctx, workload, targets, pass)
		}
		report.VerifySeconds = time.Since(start).Seconds()
	}
	return report, err
}

// NewSystemCommand returns the benchmark command for any system. Its output and flags are those of `keelson bench`.
func NewSystemCommand(use string, system System) *cobra.Command {
	var plan Plan
	var printJSON bool
	var profilePath string
	command := &cobra.Command{
		Use:   use,
		Short: "Generate checked load and report throughput and latency",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := plan.ResolveFlags(); err != nil {
				return err
			}
			stopProfile, err := startCPUProfile(profilePath)
			if err != nil {
				return err
			}
			defer stopProfile()
			defer ReduceGarbageCollection()()
			report, err := plan.ExecutePhases(command.Context(), system, command.ErrOrStderr())
			if report == nil {
				return err
			}
			err = errors.Join(err, report.checkAvailability())
			if printJSON {
				return errors.Join(err, report.WriteJSON(command.OutOrStdout()))
			}
			return errors.Join(err, report.WriteText(command.OutOrStdout()))
		},
	}
	plan.BindFlags(command.Flags())
	system.BindFlags(command.Flags())
	command.Flags().BoolVar(&printJSON, "json", false, "print the report, with its time series and histograms, as JSON")
	command.Flags().StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of the generator to this file")
	return command
}

// ReduceGarbageCollection makes collections rare, because each one delays operations and so adds to their measured
// latency. It does nothing if GOGC is set. The result restores the previous setting.
func ReduceGarbageCollection() (restore func()) {
	// The ballast is never written, so it occupies no physical memory.
	const percent, ballastSize = 200, 128 << 20
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previous := debug.SetGCPercent(percent)
	ballast := make([]byte, ballastSize)
	return func() {
		debug.SetGCPercent(previous)
		runtime.KeepAlive(ballast)
	}
}

func startCPUProfile(path string) (stop func(), err error) {
	if path == "" {
		return func() {}, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close() // pprof reports no write errors either.
	}, nil
}
