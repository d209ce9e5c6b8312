package compare

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/base/wait"
)

func (s *clusterSession) newTrackingLoad() load {
	return newLoad("tracking", "--keys", s.options.scaleCount(1_000_000))
}

// searchRate returns the highest rate that holds, to within 8%, or 0 if none does. It grows or shrinks firstRate until
// one rate holds and one does not, and then bisects.
func searchRate(firstRate float64, holdsRate func(rate float64) (bool, error)) (float64, error) {
	const growth, precision, maxStepCount = 1.3, 1.08, 12
	low, high := 0.0, math.Inf(1)
	for rate, stepCount := firstRate, 0; high > low*precision && stepCount < maxStepCount; stepCount++ {
		holds, err := holdsRate(math.Round(rate))
		if err != nil {
			return 0, err
		}
		if holds {
			low = math.Round(rate)
		} else {
			high = rate
		}
		switch {
		case low == 0:
			rate = high / (growth * growth)
		case math.IsInf(high, 1):
			rate = low * growth
		default:
			rate = math.Sqrt(low * high)
		}
	}
	return low, nil
}

// findHighestRate records the highest open-loop rate of l at which each class has a p99 of at most maxP99.
func (s *clusterSession) findHighestRate(ctx context.Context, name string, l load, firstRatePerCore float64) (float64, error) {
	coreCount := float64(len(s.layout.serverCores))
	figure := Figure{Name: name + ", p99 <= 20 ms", Unit: "ops/s a server core", HigherIsBetter: true}
	if earlier := s.results.listValues(figure, s.systemName); len(earlier) > 0 && earlier[len(earlier)-1] > 0 {
		firstRatePerCore = earlier[len(earlier)-1]
	}
	var best *measurement
	rate, err := searchRate(firstRatePerCore*coreCount, func(rate float64) (bool, error) {
		m, err := s.measureLoad(ctx, l.addFlags("--rate", int(rate), "--timeout", "1s"))
		if err != nil {
			return false, err
		}
		s.recordPoint(name, m)
		if m.getWorstP99() > maxP99 {
			return false, nil
		}
		best = m
		return true, nil
	})
	if err != nil {
		return 0, err
	}
	s.recordFigure(figure, rate/coreCount)
	if best == nil {
		return 0, nil
	}
	return rate, s.recordCosts(name, best)
}

// waitUntilIdle waits for the end of the flushes and compactions that a preload has left.
func (s *clusterSession) waitUntilIdle(ctx context.Context) {
	const interval, maxWait = time.Second, time.Minute
	for start := time.Now(); time.Since(start) < maxWait && ctx.Err() == nil; {
		before := sumCPUTime(s.servers)
		if wait.Sleep(ctx, interval); sumCPUTime(s.servers)-before < interval/2 {
			return
		}
	}
}

func (s *clusterSession) measureTracking(ctx context.Context) (err error) {
	if err := s.preloadOnce(ctx, s.newTrackingLoad()); err != nil {
		return err
	}
	s.waitUntilIdle(ctx)
	s.trackingRate, err = s.findHighestRate(ctx, "tracking", s.newTrackingLoad(), 8000)
	return err
}

// measureSustainedLoad compares the p99 of the last quarter of a long run with that of its first quarter.
func (s *clusterSession) measureSustainedLoad(ctx context.Context) error {
	const loadFraction = 0.7
	rate := s.options.SustainedRate
	if rate == 0 && s.trackingRate == 0 {
		if err := s.measureTracking(ctx); err != nil {
			return err
		}
	}
	if rate == 0 {
		rate = loadFraction * s.trackingRate
	}
	if rate == 0 {
		return errors.New("no tracking rate holds p99 <= 20 ms; set --sustained-rate")
	}
	if err := s.preloadOnce(ctx, s.newTrackingLoad()); err != nil {
		return err
	}
	s.waitUntilIdle(ctx)
	duration := s.options.SustainedDuration
	m, err := s.measureLoadAt(ctx, s.newTrackingLoad().addFlags("--rate", int(rate)), s.planStart(), duration)
	if err != nil {
		return err
	}
	s.recordFigure(Figure{Name: "sustained, throughput", Unit: "ops/s", HigherIsBetter: true}, m.Throughput)
	for _, class := range m.Result.ListClasses() {
		first := m.Result.SummarizeRange(0, duration/4, class).P99
		last := m.Result.SummarizeRange(duration-duration/4, duration, class).P99
		s.recordFigure(Figure{Name: fmt.Sprintf("sustained, %s p99 of the first quarter", class), Unit: "ms"}, float64(first))
		s.recordFigure(Figure{Name: fmt.Sprintf("sustained, %s p99 of the last quarter", class), Unit: "ms"}, float64(last))
	}
	return s.writeTimeline("sustained", m.Result)
}

// measureColdTracking limits the servers' memory, page cache included, after the preload.
func (s *clusterSession) measureColdTracking(ctx context.Context) error {
	// A preloaded shipment occupies about this many bytes of sorted tables on three replicas.
	const bytesPerShipment, dataToMemoryRatio = 14_000, 10
	limitBytes := s.options.ColdMemoryMiB << 20
	l := newLoad("tracking-cold", "--keys", s.options.scaleCount(int(dataToMemoryRatio*limitBytes/bytesPerShipment)))
	if err := s.preloadOnce(ctx, l); err != nil {
		return err
	}
	syscall.Sync() // Dirty pages cannot be evicted.
	if err := s.layout.memoryGroup.SetLimit(limitBytes); err != nil {
		return err
	}
	dataBytes, err := rig.MeasureDirectory(s.directory, "*.sst", "*.blob")
	if err != nil {
		return err
	}
	s.recordFigure(Figure{Name: "tracking-cold, data", Unit: "times the memory limit", HigherIsBetter: true}, float64(dataBytes)/float64(limitBytes))
	s.waitUntilIdle(ctx)
	_, err = s.findHighestRate(ctx, "tracking-cold", l, 2000)
	return err
}
