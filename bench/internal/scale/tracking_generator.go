package scale

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/bench/internal/peer/mongodb"
	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// generatorPlan is the first JSON value on the standard input of a generator process. If Victims is set, the time at
// which the manager declared them down follows, and the end of the input stops the load.
type generatorPlan struct {
	loadgen.Parameters
	Endpoints                []string
	Credentials              security.Files
	ClientCount, Concurrency int
	// EventsPerWrite is 0 for a measurement, and positive for the preload.
	EventsPerWrite            int
	ShareIndex, ShareCount    int
	Rate, OverloadFactor      float64
	Start                     time.Time
	Warmup, Duration, Timeout time.Duration
	Victims                   []string
	ProfilePath               string
	IsMongoDB                 bool
}

// generatorOutput is the standard output of a generator process, or the merge of several.
type generatorOutput struct {
	Result *loadgen.Result
	// WrittenBytes is the size of the keys and values of WriteCount acknowledged writes, the warmup included.
	WrittenBytes, WriteCount int64
	// UsedCores is the mean CPU use during the warmup and the measurement.
	UsedCores        float64
	Affected         AffectedCalls
	FaultTime        time.Time
	VerifiedKeyCount int64
}

// newGeneratorPlan returns the plan of all generators together.
func (b *trackingBenchmark) newGeneratorPlan() generatorPlan {
	plan := generatorPlan{
		Parameters: loadgen.Parameters{
			Name: "tracking", Table: trackingTable, KeyPrefix: "tracking", KeyCount: b.shipmentCount, ItemCount: trackingEventCount,
			Epoch: b.epoch, Conditional: b.isConditional, OwnerCount: uint64(len(b.clientCores)),
		},
		Endpoints: b.endpoints, ClientCount: b.clientCount, Concurrency: loadgen.DefaultMaxInFlight, Warmup: b.warmup, Timeout: b.timeout,
		IsMongoDB: b.isMongoDB(), Credentials: b.credentials,
	}
	switch b.name {
	case benchmarkCold:
		plan.Name = benchmarkCold
	case benchmarkSteps:
		plan.Name, plan.KeyPrefix = benchmarkSteps, benchmarkSteps
	}
	for _, member := range b.servers {
		if b.isVictim(member) {
			plan.Victims = append(plan.Victims, member.name)
		}
	}
	return plan
}

// generatorGroup is the generator processes of one load. Each has one core, because the scheduler and the collector of
// one large Go process would delay all arrivals together.
type generatorGroup struct {
	// running is cancelled when a generator has failed.
	running context.Context //nolint:containedctx // It is the context of group.
	group   *errgroup.Group
	inputs  []io.WriteCloser
	outputs []bytes.Buffer
}

func (b *trackingBenchmark) startGenerators(ctx context.Context, plan generatorPlan) (*generatorGroup, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	count := len(b.clientCores)
	g := &generatorGroup{outputs: make([]bytes.Buffer, count)}
	g.group, g.running = errgroup.WithContext(ctx)
	for index, core := range b.clientCores {
		share := plan
		share.OwnerIndex, share.Rate = plan.OwnerIndex+uint64(index), plan.Rate/float64(count)
		share.ClientCount, share.Concurrency = (plan.ClientCount+index)/count, max(plan.Concurrency/count, 1)
		argv := append(rig.Cores{core}.FormatPrefix(), executable, "generate")
		command := exec.CommandContext(g.running, argv[0], argv[1:]...)
		command.Stdout, command.Stderr = &g.outputs[index], os.Stderr
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		input, err := command.StdinPipe()
		if err == nil {
			err = errors.Join(json.NewEncoder(input).Encode(share), command.Start())
		}
		if err != nil {
			return nil, fmt.Errorf("start generator %d: %w", index, err)
		}
		g.inputs = append(g.inputs, input)
		g.group.Go(func() error {
			if err := command.Wait(); err != nil {
				return fmt.Errorf("generator %d: %w", index, err)
			}
			return nil
		})
	}
	return g, nil
}

// waitForOutput stops a load with victims, waits for the generators and merges their outputs.
func (g *generatorGroup) waitForOutput() (merged generatorOutput, _ error) {
	for _, input := range g.inputs {
		_ = input.Close() // It fails if the generator has exited.
	}
	if err := g.group.Wait(); err != nil {
		return merged, err
	}
	for index := range g.outputs {
		var output generatorOutput
		if err := json.Unmarshal(g.outputs[index].Bytes(), &output); err != nil {
			return merged, fmt.Errorf("parse the output of generator %d: %w", index, err)
		}
		if merged.Result == nil {
			merged = output
			continue
		}
		if err := merged.Result.MergeResult(output.Result); err != nil {
			return merged, err
		}
		merged.WrittenBytes += output.WrittenBytes
		merged.WriteCount += output.WriteCount
		merged.UsedCores += output.UsedCores
		merged.Affected.mergeCalls(output.Affected)
		merged.VerifiedKeyCount += output.VerifiedKeyCount
	}
	return merged, nil
}

func newGenerateCommand() *cobra.Command {
	return &cobra.Command{
		Use: "generate", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer loadgen.ReduceGarbageCollection()()
			input := json.NewDecoder(command.InOrStdin())
			var plan generatorPlan
			if err := input.Decode(&plan); err != nil {
				return fmt.Errorf("parse the plan: %w", err)
			}
			ctx, cancel := context.WithCancel(command.Context())
			var worker errgroup.Group
			if plan.Name == benchmarkSteps {
				worker.Go(func() error {
					defer cancel() // The load cannot succeed without the worker.
					return (&loadgen.Cluster{Endpoints: plan.Endpoints, Credentials: plan.Credentials}).RunWorker(ctx)
				})
			}
			output, err := plan.executePlan(ctx, input)
			cancel()
			if err := errors.Join(err, worker.Wait()); err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(output)
		},
	}
}

func (p *generatorPlan) executePlan(ctx context.Context, input *json.Decoder) (*generatorOutput, error) {
	workload, err := loadgen.NewWorkload(p.Parameters)
	if err != nil {
		return nil, err
	}
	cluster := loadgen.Cluster{Protocol: loadgen.ProtocolNative, Endpoints: p.Endpoints, Credentials: p.Credentials}
	targets, err := p.openTargets(ctx, cluster)
	if err != nil {
		return nil, err
	}
	defer func() { _ = loadgen.CloseTargets(targets) }() // Every operation has ended, so a failure affects no result.
	if p.EventsPerWrite > 0 {
		start := time.Now()
		pass := loadgen.KeyPassOptions{
			Concurrency: p.Concurrency, GeneratorIndex: int(p.OwnerIndex)*p.ShareCount + p.ShareIndex, GeneratorCount: int(p.OwnerCount) * p.ShareCount,
		}
		if p.Name == benchmarkSteps {
			return &generatorOutput{}, loadgen.Preload(ctx, workload, targets, pass)
		}
		return &generatorOutput{}, loadgen.PreloadInRounds(ctx, workload, targets, pass, p.EventsPerWrite, func(round, roundCount int) {
			seconds := time.Since(start).Seconds() / float64(round)
			p.logProgress("preload: round %d of %d, %.0f events/s in all, %.0f s left", round, roundCount,
				float64(p.KeyCount)*trackingEventCount/float64(roundCount)/seconds, seconds*float64(roundCount-round))
		})
	}
	if err := loadgen.ConnectTargets(ctx, targets, p.Table); err != nil {
		return nil, err
	}
	if p.Name == benchmarkSteps {
		output, err := p.runLoad(ctx, workload, targets, nil)
		return output, errors.Join(err, loadgen.Verify(ctx, workload, targets, loadgen.KeyPassOptions{}))
	}
	if len(p.Victims) == 0 {
		return p.runLoad(ctx, workload, targets, nil)
	}
	return p.runFaultLoad(ctx, workload, cluster, targets, input)
}

func (p *generatorPlan) openTargets(ctx context.Context, cluster loadgen.Cluster) ([]loadgen.Target, error) {
	if p.IsMongoDB {
		// The clients share one pool, because each driver instance would add six monitoring connections.
		target, err := mongodb.OpenTarget(p.Endpoints, p.ClientCount)
		return []loadgen.Target{target}, err
	}
	return loadgen.OpenTargets(p.ClientCount, func(index int) (loadgen.Target, error) { return cluster.OpenTarget(ctx, index) })
}

// logProgress prints a line if this is the first generator.
func (p *generatorPlan) logProgress(format string, arguments ...any) {
	if p.OwnerIndex == 0 {
		logProgress(format, arguments...)
	}
}

func logProgress(format string, arguments ...any) {
	fmt.Fprintln(os.Stderr, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

func (p *generatorPlan) runLoad(ctx context.Context, workload loadgen.Workload, targets []loadgen.Target, stop *atomic.Bool) (*generatorOutput, error) {
	const progressInterval = 10 * time.Second
	if p.ProfilePath != "" && p.OwnerIndex == 0 {
		file, err := os.Create(p.ProfilePath)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	var counters callCounters
	counted := make([]loadgen.Target, len(targets))
	for index, target := range targets {
		counted[index] = countedTarget{target, &counters}
	}
	nextReport := progressInterval
	cpuBefore, beforeErr := rig.ReadCPUTime(os.Getpid())
	result, err := loadgen.Run(ctx, workload, counted, loadgen.Options{
		Rate: p.Rate, Concurrency: p.Concurrency, Start: p.Start, Warmup: p.Warmup, Duration: p.Duration, Timeout: p.Timeout, Stop: stop,
		RateChanges: p.listRateChanges(),
		ReportProgress: func(elapsed time.Duration, successCount, errorCount int64) {
			if elapsed >= nextReport {
				nextReport += progressInterval
				p.logProgress("%.0f s: %d operations and %d errors in generator 1 of %d", elapsed.Seconds(), successCount, errorCount, p.OwnerCount)
			}
		},
	})
	cpuAfter, afterErr := rig.ReadCPUTime(os.Getpid())
	return &generatorOutput{
		Result: result, WrittenBytes: counters.writtenBytes.Load(), WriteCount: counters.writeCount.Load(),
		UsedCores: (cpuAfter - cpuBefore).Seconds() / time.Since(p.Start.Add(-p.Warmup)).Seconds(),
	}, errors.Join(err, beforeErr, afterErr)
}

type callCounters struct{ writtenBytes, writeCount atomic.Int64 }

// countedTarget counts the acknowledged writes of a Target, and the uncompressed bytes of their items.
type countedTarget struct {
	loadgen.Target
	*callCounters
}

func (t countedTarget) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	response, err := t.Target.Write(ctx, request)
	if err == nil {
		t.writeCount.Add(1)
		for _, mutation := range request.Mutations {
			t.writtenBytes.Add(int64(len(request.PartitionKey) + len(mutation.GetPut().GetSortKey()) + len(mutation.GetPut().GetValue())))
		}
	}
	return response, err
}
