package tuning

import (
	"math/rand/v2"
	"testing"
	"time"
)

// modelLoad describes the requests of a node with one core.
type modelLoad struct {
	// getRate returns the requests per second at an interval.
	getRate     func(interval time.Duration) float64
	utilization float64
	isLone      bool
}

// measurePacedShare runs each load for 20 s, and returns the share of the last 15 s in which the interval was not 0.
func measurePacedShare(loads ...modelLoad) float64 {
	const step, stepCount, skippedCount = time.Millisecond, 20_000, 5000
	random, now, pacer := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0), NewPacer(1)
	var cpuTime time.Duration
	pacer.getCPUTime = func() time.Duration { return cpuTime }
	pacedCount := 0
	for _, load := range loads {
		pacer.sampleCores = func(int) float64 { return load.utilization }
		pacedCount = 0
		for index := range stepCount {
			interval := pacer.GetInterval(now)
			if interval != 0 && index >= skippedCount {
				pacedCount++
			}
			rate := load.getRate(interval)
			for elapsed := random.ExpFloat64() / rate; elapsed < step.Seconds(); elapsed += random.ExpFloat64() / rate {
				counts := RequestCounts{RequestCount: 1, OverlappingCount: 1, ReadCount: 1}
				if load.isLone {
					counts.OverlappingCount = 0
				}
				pacer.CountRequests(counts)
			}
			now = now.Add(step)
			cpuTime += time.Duration(load.utilization / 4 * float64(step)) // The rest is the kernel's.
		}
	}
	return float64(pacedCount) / (stepCount - skippedCount)
}

func TestOnlyBusyNodeWithIndependentRequestsIsPaced(t *testing.T) {
	getOpenRate := func(time.Duration) float64 { return 5000 }
	getClosedRate := func(interval time.Duration) float64 { return 16 / (time.Millisecond + 2*interval).Seconds() }
	getSlowRate := func(interval time.Duration) float64 { return 10 / (3*time.Millisecond + interval).Seconds() }
	// Pacing costs these callers 12%, and their rate varies by as much from one window to the next.
	var stepIndex int
	getNoisyRate := func(interval time.Duration) float64 {
		stepIndex++
		noise := rand.New(rand.NewPCG(3, uint64(stepIndex/25))).NormFloat64()
		return 30_000 * (1 + 0.1*noise) * (1 - 0.12*float64(min(interval, 1)))
	}
	// A pause delays the requests of one window in 11 to the next window.
	var burstIndex int
	getBurstyRate := func(time.Duration) float64 {
		burstIndex++
		return []float64{1000, 9000, 5000}[min(burstIndex/25%11, 2)]
	}
	busy, closed := modelLoad{getOpenRate, 0.6, false}, modelLoad{getClosedRate, 0.9, false}
	for name, test := range map[string]struct {
		loads              []modelLoad
		minShare, maxShare float64
	}{
		"busy open loop":              {[]modelLoad{busy}, 0.95, 1},
		"light open loop":             {[]modelLoad{busy, {getOpenRate, 0.1, false}}, 0, 0},
		"lone client":                 {[]modelLoad{busy, {getOpenRate, 0.9, true}}, 0, 0},
		"slow open loop":              {[]modelLoad{{func(time.Duration) float64 { return 1500 }, 0.6, false}}, 0.85, 1},
		"slow closed loop":            {[]modelLoad{busy, {getSlowRate, 0.9, false}}, 0, 0.03},
		"closed loop":                 {[]modelLoad{closed}, 0, 0.01},
		"noisy closed loop":           {[]modelLoad{{getNoisyRate, 0.4, false}}, 0, 0.1},
		"bursty open loop":            {[]modelLoad{busy, {getBurstyRate, 0.7, false}}, 0.95, 1},
		"closed loop after open loop": {[]modelLoad{busy, closed}, 0, 0.01},
		"open loop after closed loop": {[]modelLoad{closed, busy}, 0.85, 1},
	} {
		if share := measurePacedShare(test.loads...); share < test.minShare || share > test.maxShare {
			t.Errorf("%s: paced for a share of %.3f, expected %v to %v", name, share, test.minShare, test.maxShare)
		}
	}
}

func TestHelpDelayIsShortOnlyForSaturatedThreadBesideIdleCores(t *testing.T) {
	for name, test := range map[string]struct {
		pacer    *Pacer
		expected time.Duration
	}{
		"saturated thread": {&Pacer{coreCount: 4, processUtilization: 0.3}, shortHelpDelay},
		"light load":       {&Pacer{coreCount: 4, processUtilization: 0.1}, usualHelpDelay},
		"busy process":     {&Pacer{coreCount: 4, processUtilization: 0.8}, usualHelpDelay},
		"busy machine":     {&Pacer{coreCount: 4, processUtilization: 0.3, coreUtilization: 0.9}, usualHelpDelay},
		"two cores":        {&Pacer{coreCount: 2, processUtilization: 0.5}, usualHelpDelay},
		"paced":            {&Pacer{coreCount: 4, processUtilization: 0.5, isPaced: true, window: paceSample{interval: time.Millisecond}}, time.Millisecond / 2},
	} {
		if delay := test.pacer.GetHelpDelay(); delay != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, delay, test.expected)
		}
	}
}

func TestBackgroundWorkPausesForALimitedShareOfABacklog(t *testing.T) {
	now, pacer := time.Unix(1e9, 0), NewPacer(1)
	countPausedWindows := func(windowCount int, isBehind bool) (pausedCount int) {
		for range windowCount {
			pacer.RecordCycle(time.Millisecond, isBehind)
			now = now.Add(paceWindow)
			if pacer.GetInterval(now); pacer.isPaused.Load() {
				pausedCount++
			}
		}
		return pausedCount
	}
	if count := countPausedWindows(1000, false); count != 0 {
		t.Errorf("%d windows without a backlog are paused", count)
	}
	if count := countPausedWindows(200, true); count != 200 {
		t.Errorf("%d of the first 200 windows of a backlog are paused, expected all", count)
	}
	countPausedWindows(1000, true)
	if count := countPausedWindows(300, true); count < 95 || count > 105 {
		t.Errorf("%d of 300 windows of a lasting backlog are paused, expected a third", count)
	}
}
