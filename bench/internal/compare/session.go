package compare

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// generatorStartTime is the time that a generator gets to start and connect before its warmup.
const generatorStartTime = 200 * time.Millisecond

// clusterSession is one cluster of one system in one round.
type clusterSession struct {
	*cluster
	options    *Options
	layout     *layout
	results    *Results
	systemName string
	round      int
	directory  string
	log        io.Writer
	// preloaded holds the arguments of the preloads that have run.
	preloaded map[string]bool
	// trackingRate caches the result of findHighestRate for the tracking load.
	trackingRate float64
	epoch        time.Time
}

// load is the arguments of a generator, apart from its phases and times.
type load []string

func newLoad(workload string, flags ...any) load {
	return load{"--workload", workload}.addFlags(flags...)
}

func (l load) addFlags(flags ...any) load {
	result := slices.Clone(l)
	for _, flag := range flags {
		result = append(result, fmt.Sprint(flag))
	}
	return result
}

// measurement is a generator's report with the resources that the servers used during its measured time.
type measurement struct {
	*loadgen.Report
	serverCores float64
}

func (m *measurement) getWorstP99() float64 {
	return float64(m.Result.GetWorstP99(0, m.Result.Duration))
}

// runGenerator runs one generator process to its end. A wrong answer makes it fail.
func (s *clusterSession) runGenerator(ctx context.Context, cores rig.Cores, l load) (*loadgen.Report, error) {
	argv := slices.Concat(cores.FormatPrefix(), s.loadCommand, l, []string{"--json"})
	output, err := runCommand(ctx, argv...)
	if err != nil {
		return nil, errors.Join(err, s.checkServers())
	}
	report := &loadgen.Report{}
	return report, json.Unmarshal(output, report)
}

func runCommand(ctx context.Context, argv ...string) ([]byte, error) {
	const maxErrorSize = 2000
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, errorOutput.Bytes()[max(errorOutput.Len()-maxErrorSize, 0):])
	}
	return output, nil
}

// checkServers fails if a server has exited.
func (s *clusterSession) checkServers() error {
	for _, process := range s.servers {
		if !process.IsRunning() {
			return fmt.Errorf("%s has exited; end of its log:\n%s", process.Name, process.ReadLogTail(20))
		}
	}
	return nil
}

// preloadOnce writes the data of l, unless this session has already done so.
func (s *clusterSession) preloadOnce(ctx context.Context, l load) error {
	name := strings.Join(l, " ")
	if s.preloaded[name] {
		return nil
	}
	report, err := s.runGenerator(ctx, s.layout.generatorCores, l.addFlags("--phases", loadgen.PhasePreload))
	if err != nil {
		return err
	}
	s.preloaded[name] = true
	fmt.Fprintf(s.log, "    preload %s: %.1f s\n", name, report.PreloadSeconds)
	return nil
}

// getWarmup is longer on the rigs with 256 clients, whose 3,840 connections open during the warmup.
func (s *clusterSession) getWarmup() time.Duration {
	if len(s.nodes) == trackingNodeCount {
		return 3 * s.options.Warmup
	}
	return s.options.Warmup
}

// planStart returns the earliest time at which a generator that starts now can begin its measurement.
func (s *clusterSession) planStart() time.Time {
	return time.Now().Add(generatorStartTime + s.getWarmup())
}

// measureLoad runs l for the configured duration.
func (s *clusterSession) measureLoad(ctx context.Context, l load) (*measurement, error) {
	return s.measureLoadAt(ctx, l, s.planStart(), s.options.Duration)
}

// measureLoadAt runs only the run phase, unless l names other phases that need no preload.
func (s *clusterSession) measureLoadAt(ctx context.Context, l load, start time.Time, duration time.Duration) (*measurement, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cpuTimes := make(chan time.Duration, 1)
	go func() {
		wait.SleepUntil(ctx, start)
		before := sumCPUTime(s.servers)
		if s.options.Profile && s.keelsonBinary != "" {
			go s.saveProfile(ctx, l, duration)
		}
		wait.SleepUntil(ctx, start.Add(duration))
		cpuTimes <- sumCPUTime(s.servers) - before
	}()
	arguments := l.addFlags("--start-at", start.Format(time.RFC3339Nano), "--epoch", s.epoch.Format(time.RFC3339Nano),
		"--warmup", s.getWarmup(), "--duration", duration)
	if !slices.Contains(l, "--phases") {
		arguments = arguments.addFlags("--phases", loadgen.PhaseRun)
	}
	report, err := s.runGenerators(ctx, arguments)
	if err != nil {
		return nil, err
	}
	m := &measurement{Report: report, serverCores: (<-cpuTimes).Seconds() / duration.Seconds()}
	fmt.Fprintf(s.log, "    %s: %s; %.1f server cores\n", strings.Join(l[1:], " "), formatReport(report), max(m.serverCores, 0))
	return m, nil
}

func formatReport(report *loadgen.Report) string {
	text := fmt.Sprintf("%.0f ops/s", report.Throughput)
	for _, class := range report.Result.ListClasses() {
		summary := report.Summaries[class]
		text += fmt.Sprintf("; %s p50 %v, p99 %v", class, summary.P50, summary.P99)
		if summary.ErrorCount > 0 {
			text += fmt.Sprintf(", %d errors", summary.ErrorCount)
		}
	}
	return text
}

// sumCPUTime skips processes that have exited, which only the failover scenarios cause without failing.
func sumCPUTime(processes []*devcluster.Process) time.Duration {
	var total time.Duration
	for _, process := range processes {
		if used, err := rig.ReadCPUTime(process.GetPID()); err == nil {
			total += used
		}
	}
	return total
}

// measureNodeMemory returns the highest current and the highest peak resident set size of any node, in MiB.
func (s *clusterSession) measureNodeMemory() (current, peak float64, err error) {
	for _, node := range s.nodes {
		currentBytes, peakBytes, err := rig.ReadResidentBytes(node.GetPID())
		if err != nil {
			return 0, 0, errors.Join(err, s.checkServers())
		}
		current, peak = max(current, float64(currentBytes)/(1<<20)), max(peak, float64(peakBytes)/(1<<20))
	}
	return current, peak, nil
}

// saveProfile stores a CPU profile of the first node. A failure is logged, because it does not affect the figures.
func (s *clusterSession) saveProfile(ctx context.Context, l load, duration time.Duration) {
	name := strings.NewReplacer("--", "", "/", "_").Replace(strings.Join(l[1:], "-"))
	path := filepath.Join(s.options.OutputDirectory, fmt.Sprintf("%s-%d-%s.prof", s.systemName, s.round, name))
	if err := rig.PlainPages.SaveCPUProfile(ctx, s.nodes[0].HTTPAddress, duration, path); err != nil {
		fmt.Fprintf(s.log, "    no profile: %v\n", err)
	}
}

// runKeelson runs a client command of the session's Keelson binary.
func (s *clusterSession) runKeelson(ctx context.Context, arguments ...string) ([]byte, error) {
	return runCommand(ctx, slices.Concat(s.layout.generatorCores.FormatPrefix(), []string{s.keelsonBinary}, arguments,
		[]string{"--json", "--endpoints", s.nodes[0].Address})...)
}

func (s *clusterSession) recordFigure(figure Figure, value float64) {
	s.results.addValue(figure, s.systemName, value)
}
