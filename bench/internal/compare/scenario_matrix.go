package compare

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// matrixCase is a workload whose sizeFlag takes a small value and one ten times larger.
type matrixCase struct {
	workload, sizeFlag, unit string
	smallSize                int
	flags                    []any
}

var matrixCases = []matrixCase{
	{"kv", "--value-size", "B", 512, []any{"--keys", 10_000, "--concurrency", 128}},
	{"scan", "--items", "items", 100, []any{"--keys", 100}},
	{"large-value", "--value-size", "B", 104_857, nil},
	{"send", "--keys", "workflows", 1000, nil},
	{"timers", "--keys", "workflows", 1000, nil},
}

func (s *clusterSession) measureMatrix(ctx context.Context) error {
	for _, c := range matrixCases {
		for _, size := range []int{c.smallSize, 10 * c.smallSize} {
			for _, protocol := range []loadgen.Protocol{loadgen.ProtocolNative, loadgen.ProtocolGRPC, loadgen.ProtocolHTTP} {
				if err := s.measureMatrixCell(ctx, c, size, protocol); err != nil {
					return err
				}
			}
		}
	}
	return s.measureCommandLine(ctx)
}

// measureGRPCShare runs both protocols at one concurrency.
func (s *clusterSession) measureGRPCShare(ctx context.Context) error {
	l := newLoad("kv", "--key-prefix", "protocols", "--keys", 10_000, "--concurrency", 128)
	native, err := s.measureThroughput(ctx, "kv, 128 callers, native", l)
	if err != nil {
		return err
	}
	overGRPC, err := s.measureThroughput(ctx, "kv, 128 callers, gRPC", l, "--protocol", loadgen.ProtocolGRPC)
	if err == nil {
		s.recordFigure(Figure{Name: "kv, gRPC against native", Unit: "%", HigherIsBetter: true}, 100*overGRPC/native)
	}
	return err
}

func (s *clusterSession) measureLargeValues(ctx context.Context) error {
	_, err := s.measureThroughput(ctx, "large-value", newLoad("large-value"))
	return err
}

// measureQueues waits after the measurement until the workflows have applied every message.
func (s *clusterSession) measureQueues(ctx context.Context) error {
	_, err := s.measureThroughput(ctx, "queue", newLoad("send"), "--phases", loadgen.PhaseRun+","+loadgen.PhaseVerify)
	return err
}

// measureThroughput preloads l, runs it with runFlags, and records its throughput and costs under name.
func (s *clusterSession) measureThroughput(ctx context.Context, name string, l load, runFlags ...any) (float64, error) {
	if err := s.preloadOnce(ctx, l); err != nil {
		return 0, err
	}
	m, err := s.measureLoad(ctx, l.addFlags(runFlags...))
	if err != nil {
		return 0, err
	}
	s.recordFigure(Figure{Name: name, Unit: "ops/s", HigherIsBetter: true}, m.Throughput)
	return m.Throughput, s.recordCosts(name, m)
}

func (s *clusterSession) measureMatrixCell(ctx context.Context, c matrixCase, size int, protocol loadgen.Protocol) error {
	l := newLoad(c.workload, c.sizeFlag, size, "--key-prefix", fmt.Sprintf("%s-%d", c.workload, size)).addFlags(c.flags...)
	definition, err := loadgen.GetDefinition(c.workload)
	if err != nil {
		return err
	}
	// The check of deferred increments needs the preload and the run in one process.
	phases := "preload,run,verify"
	if !definition.NeedsWorker {
		phases = loadgen.PhaseRun
		if err := s.preloadOnce(ctx, l); err != nil {
			return err
		}
	}
	report, err := s.runGenerator(ctx, s.layout.generatorCores, l.addFlags("--protocol", protocol, "--phases", phases,
		"--warmup", s.options.Warmup/2, "--duration", s.options.Duration/2))
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s, %d %s, %s", c.workload, size, c.unit, protocol)
	fmt.Fprintf(s.log, "    %s: %s\n", name, formatReport(report))
	s.recordFigure(Figure{Name: name, Unit: "ops/s", HigherIsBetter: true}, report.Throughput)
	s.recordFigure(Figure{Name: name + ", p99", Unit: "ms"}, float64(report.Result.GetWorstP99(0, report.Result.Duration)))
	if definition.NeedsWorker {
		s.recordFigure(Figure{Name: name + ", until all are applied", Unit: "s"}, report.VerifySeconds)
	}
	return nil
}

// measureCommandLine times whole runs of the CLI. The scans read the data of the scan workload.
func (s *clusterSession) measureCommandLine(ctx context.Context) error {
	for _, factor := range []int{1, 10} {
		value, itemCount := strings.Repeat("v", 10_000*factor), strconv.Itoa(100*factor)
		for _, c := range []struct {
			name          string
			arguments     []string
			minOutputSize int
		}{
			{fmt.Sprintf("put, %d B", len(value)), []string{"put", "cli", "item", value}, 1},
			{fmt.Sprintf("get, %d B", len(value)), []string{"get", "cli", "item"}, len(value)},
			{"scan, " + itemCount + " items", []string{"scan", "keelson.scan-" + itemCount + "-0", "--limit", itemCount}, 300 * 100 * factor},
		} {
			milliseconds, err := s.timeKeelson(ctx, c.arguments, c.minOutputSize)
			if err != nil {
				return err
			}
			s.recordFigure(Figure{Name: c.name + ", CLI", Unit: "ms"}, milliseconds)
		}
	}
	return nil
}

// timeKeelson returns the median time of a command in milliseconds.
func (s *clusterSession) timeKeelson(ctx context.Context, arguments []string, minOutputSize int) (float64, error) {
	durations := make([]time.Duration, 9)
	for index := range durations {
		start := time.Now()
		output, err := s.runKeelson(ctx, arguments...)
		if err != nil {
			return 0, err
		}
		durations[index] = time.Since(start)
		if len(output) < minOutputSize {
			return 0, fmt.Errorf("keelson %s printed %d bytes, expected at least %d", arguments[0], len(output), minOutputSize)
		}
	}
	slices.Sort(durations)
	return durations[len(durations)/2].Seconds() * 1000, nil
}
