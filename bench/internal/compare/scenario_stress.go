package compare

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/bench/internal/chart"
	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// measureHotKey measures the peak of one key, and the p99 of kv traffic without and with that key's load. The kv
// traffic covers all partitions, the hot one included, so the second p99 is an upper bound for the other partitions.
func (s *clusterSession) measureHotKey(ctx context.Context) error {
	const hotRatePerCore, backgroundRatePerCore = 25_000, 5000
	hot := newLoad("hot-key", "--phases", loadgen.PhaseRun+","+loadgen.PhaseVerify)
	background := s.newKeyValueLoad("kv")
	if err := s.preloadOnce(ctx, background); err != nil {
		return err
	}
	if err := s.sweepConcurrency(ctx, "hot-key", hot, s.options.Concurrencies); err != nil {
		return err
	}
	background = background.addFlags("--rate", backgroundRatePerCore*s.options.CoresPerNode)
	alone, err := s.measureLoad(ctx, background)
	if err != nil {
		return err
	}
	var beside, increments *measurement
	group, ctx := errgroup.WithContext(ctx)
	start := s.planStart()
	group.Go(func() (err error) {
		beside, err = s.measureLoadAt(ctx, background, start, s.options.Duration)
		return err
	})
	group.Go(func() (err error) {
		increments, err = s.measureLoadAt(ctx, hot.addFlags("--rate", hotRatePerCore*s.options.CoresPerNode), start, s.options.Duration)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	s.recordFigure(Figure{Name: "hot-key, open loop", Unit: "ops/s", HigherIsBetter: true}, increments.Throughput)
	s.recordFigure(Figure{Name: "hot-key, open-loop p99", Unit: "ms"}, increments.getWorstP99())
	s.recordFigure(Figure{Name: "hot-key, p99 of kv traffic alone", Unit: "ms"}, alone.getWorstP99())
	s.recordFigure(Figure{Name: "hot-key, p99 of kv traffic beside it", Unit: "ms"}, beside.getWorstP99())
	return nil
}

// measureOverload offers half the peak of kv, then three times the peak, then half again.
func (s *clusterSession) measureOverload(ctx context.Context) error {
	const begin, end, duration = 3 * time.Second, 11 * time.Second, 17 * time.Second
	const interval, timeout, maxInFlight = 250 * time.Millisecond, time.Second, 1 << 20
	l := s.newKeyValueLoad("kv")
	if err := s.preloadOnce(ctx, l); err != nil {
		return err
	}
	peak, _, err := s.findPeak(ctx, "overload rig", l, s.options.Concurrencies)
	if err != nil {
		return err
	}
	countBefore, err := s.countReconfigurations(ctx)
	if err != nil {
		return err
	}
	normalRate := int(peak.Throughput / 2)
	m, err := s.measureLoadAt(ctx, l.addFlags("--rate", normalRate, "--interval", interval, "--timeout", timeout, "--concurrency", maxInFlight,
		"--rate-change", fmt.Sprintf("%v=%.0f,%v=%d", begin, 3*peak.Throughput, end, normalRate)), s.planStart(), duration)
	if err != nil {
		return err
	}
	countAfter, err := s.countReconfigurations(ctx)
	_, peakMemory, memoryErr := s.measureNodeMemory()
	if err := errors.Join(err, memoryErr); err != nil {
		return err
	}
	s.recordFigure(Figure{Name: "overload, closed-loop peak", Unit: "ops/s", HigherIsBetter: true}, peak.Throughput)
	s.recordFigure(Figure{Name: "overload, goodput", Unit: "% of the peak", HigherIsBetter: true},
		100*m.Result.SummarizeRange(begin, end).Throughput/peak.Throughput)
	s.recordFigure(Figure{Name: "overload, highest node memory", Unit: "% of --memory"}, 100*peakMemory*(1<<20)/overloadNodeMemory)
	s.recordFigure(Figure{Name: "overload, reconfigurations", Unit: "count"}, countAfter-countBefore)
	during, p99Before := m.Result.SummarizeRange(begin, end), m.Result.GetWorstP99(0, begin-timeout)
	s.recordFigure(Figure{Name: "overload, offered load", Unit: "% of the peak", HigherIsBetter: true},
		100*float64(during.SuccessCount+during.ErrorCount)/(end-begin).Seconds()/peak.Throughput)
	s.recordFigure(Figure{Name: "overload, p99 before it", Unit: "ms"}, float64(p99Before))
	normalP99 := max(2*p99Before, maxP99)
	s.recordFigure(Figure{Name: "overload, time until p99 is normal", Unit: "s"}, rig.FindRecoverySeconds(m.Result, end, normalP99))
	return s.writeTimeline("overload", m.Result)
}

// countReconfigurations returns the manager's total. A live node that is declared dead raises it.
func (s *clusterSession) countReconfigurations(ctx context.Context) (float64, error) {
	output, err := s.runKeelson(ctx, "status")
	if err != nil {
		return 0, err
	}
	var status struct {
		Total float64 `json:"reconfigurations_total"`
	}
	err = json.Unmarshal(output, &status)
	return status.Total, err
}

func (s *clusterSession) writeTimeline(name string, result *loadgen.Result) error {
	path := filepath.Join(s.options.OutputDirectory, fmt.Sprintf("%s-%s-%d.svg", name, s.systemName, s.round))
	return chart.WriteSVG(path, chart.BuildTimeline(name, result)...)
}
