package compare

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// maxP99 is the latency bound of the throughput goals, in milliseconds. It applies to each class on its own.
const maxP99 = 20

// newKeyValueLoad gives kv and kv-write the same keys, so that they share one preload.
func (s *clusterSession) newKeyValueLoad(workload string) load {
	return newLoad(workload, "--key-prefix", "kv", "--keys", s.options.scaleCount(200_000))
}

func (s *clusterSession) measureLatency(ctx context.Context) error {
	l := s.newKeyValueLoad("kv")
	if err := s.preloadOnce(ctx, l); err != nil {
		return err
	}
	m, err := s.measureLoad(ctx, l.addFlags("--concurrency", 1))
	if err != nil {
		return err
	}
	s.recordFigure(figureReadLatency, float64(m.Summaries[loadgen.ClassRead].P50))
	s.recordFigure(figureWriteLatency, float64(m.Summaries[loadgen.ClassWrite].P50))
	return nil
}

func (s *clusterSession) measureKeyValue(ctx context.Context) error {
	if err := s.preloadOnce(ctx, s.newKeyValueLoad("kv")); err != nil {
		return err
	}
	return s.sweepConcurrency(ctx, "kv", s.newKeyValueLoad("kv"), s.options.Concurrencies)
}

func (s *clusterSession) measureKeyValueWrites(ctx context.Context) error {
	if err := s.preloadOnce(ctx, s.newKeyValueLoad("kv")); err != nil {
		return err
	}
	return s.sweepConcurrency(ctx, "kv-write", s.newKeyValueLoad("kv-write"), s.options.Concurrencies)
}

// findPeak runs a closed loop at each concurrency and records the curve under name. boundedPeak is the highest
// throughput at which each class had a p99 of at most maxP99.
func (s *clusterSession) findPeak(ctx context.Context, name string, l load, concurrencies []int) (peak *measurement, boundedPeak float64, _ error) {
	for _, concurrency := range concurrencies {
		m, err := s.measureLoad(ctx, l.addFlags("--concurrency", concurrency))
		if err != nil {
			return nil, 0, err
		}
		s.recordPoint(name, m)
		if peak == nil || m.Throughput > peak.Throughput {
			peak = m
		}
		if m.getWorstP99() <= maxP99 {
			boundedPeak = max(boundedPeak, m.Throughput)
		}
	}
	return peak, boundedPeak, nil
}

// sweepConcurrency records the peaks of l and their costs.
func (s *clusterSession) sweepConcurrency(ctx context.Context, name string, l load, concurrencies []int) error {
	peak, boundedPeak, err := s.findPeak(ctx, name, l, concurrencies)
	if err != nil {
		return err
	}
	s.recordFigure(getPeakFigure(name), peak.Throughput)
	s.recordFigure(getBoundedPeakFigure(name), boundedPeak)
	return s.recordCosts(name, peak)
}

func (s *clusterSession) recordPoint(name string, m *measurement) {
	s.results.Points = append(s.results.Points, CurvePoint{
		Curve: name, System: s.systemName, Round: s.round, Throughput: m.Throughput, P99: loadgen.Milliseconds(m.getWorstP99()),
	})
}

// recordCosts records the latency of each class and the servers' resources at the peak.
func (s *clusterSession) recordCosts(name string, peak *measurement) error {
	for _, class := range peak.Result.ListClasses() {
		s.recordFigure(Figure{Name: fmt.Sprintf("%s, %s p99 at the peak", name, class), Unit: "ms"}, float64(peak.Summaries[class].P99))
	}
	s.recordFigure(Figure{Name: name + ", server CPU an operation", Unit: "µs"}, 1e6*peak.serverCores/peak.Throughput)
	memory, _, err := s.measureNodeMemory()
	s.recordFigure(Figure{Name: name + ", memory of a node", Unit: "MiB"}, memory)
	return err
}

func (s *clusterSession) measurePauseStall(ctx context.Context) error {
	return s.measureStall(ctx, syscall.SIGSTOP, figurePauseStall)
}

func (s *clusterSession) measureCrashStall(ctx context.Context) error {
	return s.measureStall(ctx, syscall.SIGKILL, figureCrashStall)
}

// measureStall signals a leader during a closed loop of writes. The stall is the longest latency of any write, retries
// included; the 16 writers reach the victim's partitions within a millisecond.
func (s *clusterSession) measureStall(ctx context.Context, signal syscall.Signal, figure Figure) error {
	const signalDelay, duration, recoveryTime = 300 * time.Millisecond, 2500 * time.Millisecond, 2 * time.Second
	l := newLoad("kv-write", "--key-prefix", "stall", "--keys", 2000, "--concurrency", 16)
	if err := s.preloadOnce(ctx, l); err != nil {
		return err
	}
	victim, err := s.findLeader(ctx)
	if err != nil {
		return err
	}
	start := s.planStart()
	timer := time.AfterFunc(time.Until(start)+signalDelay, func() { _ = victim.Signal(signal) }) // checkServers reports an earlier exit.
	defer timer.Stop()
	if err := s.checkServers(); err != nil {
		return err
	}
	l = append(l.addFlags("--timeout", "20s", "--phases", loadgen.PhaseRun+","+loadgen.PhaseVerify), s.failoverFlags...)
	m, err := s.measureLoadAt(ctx, l, start, duration)
	if err != nil {
		return err
	}
	s.recordFigure(figure, float64(m.Summaries[loadgen.ClassWrite].Max))
	if signal == syscall.SIGKILL {
		return nil // No scenario follows on this cluster.
	}
	err = victim.Signal(syscall.SIGCONT)
	wait.Sleep(ctx, recoveryTime)
	return err
}

func (s *clusterSession) measureIdleCost(ctx context.Context) error {
	const duration = 4 * time.Second
	quiescenceDelay := 3 * time.Second
	if s.systemName == systemDragonboat {
		quiescenceDelay = 23 * time.Second // A shard stops its heartbeats after 20 s.
	}
	// The writes prove that the partitions serve. They are few, because a replica may allocate buffers at its first write.
	if err := s.preloadOnce(ctx, newLoad("kv", "--keys", 100)); err != nil {
		return err
	}
	wait.Sleep(ctx, quiescenceDelay)
	before := sumCPUTime(s.nodes)
	wait.Sleep(ctx, duration)
	s.recordFigure(figureIdleCPU, (sumCPUTime(s.nodes)-before).Seconds()/duration.Seconds()/float64(len(s.nodes)))
	memory, _, err := s.measureNodeMemory()
	s.recordFigure(figureIdleMemory, memory)
	return errors.Join(err, ctx.Err())
}

func (s *clusterSession) measureWorkflow(ctx context.Context) error {
	l := newLoad("workflow", "--keys", s.options.scaleCount(100_000))
	if err := s.preloadOnce(ctx, l); err != nil {
		return err
	}
	l = l.addFlags("--phases", loadgen.PhaseRun+","+loadgen.PhaseVerify)
	m, err := s.measureLoad(ctx, l.addFlags("--concurrency", 1))
	if err != nil {
		return err
	}
	s.recordFigure(figureStepLatency, float64(m.Summaries[loadgen.ClassStep].P50))
	concurrencies := s.options.Concurrencies
	if s.systemName == systemRestate {
		// With more calls in flight, one call takes a large part of the measurement.
		concurrencies = []int{256, 1024, 4096}
	}
	if err := s.sweepConcurrency(ctx, "workflow", l, concurrencies); err != nil || s.keelsonBinary == "" {
		return err
	}
	return s.sweepConcurrency(ctx, curveWorkflowHTTP, l.addFlags("--protocol", loadgen.ProtocolHTTP), []int{256, 1024})
}
