package tuning

import (
	"math"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// paceWindow is the time for which the interval is constant. Windows are aligned with the wall clock, so that the
	// trials of all nodes coincide and have a larger effect.
	paceWindow = 25 * time.Millisecond
	// The interval grows by two paceSteps above highUtilization, and shrinks by one below lowUtilization.
	paceStep, maxPaceInterval       = 125 * time.Microsecond, 1500 * time.Microsecond
	highUtilization, lowUtilization = 0.35, 0.25
	// The number of windows from one trial to the next. It doubles with each trial in which pacing fails.
	minTrialPeriod, pacedTrialPeriod, maxTrialPeriod = 8, 64, 256
	// Pacing fails a trial if it lowers the request rate by maxRateLoss plus rateDeviationCount standard deviations.
	maxRateLoss, rateDeviationCount = 0.08, 3
	// With maxRequestsPerRead, the clients batch by themselves.
	maxRequestsPerRead = 8

	// Background work is limited from busyUtilization on, until the utilization falls below half of that.
	busyUtilization = 0.6
	// The share of background work, in thousandths of a core, shrinks with each cycle that exceeds maxCycleTime.
	minBackgroundShare, maxBackgroundShare = 50, 400
	maxCycleTime                           = 2500 * time.Microsecond
)

// Pacer sets the interval between the cycles of a node's event loop, and the share of background work.
//
// Most of the CPU time of a short cycle goes to wake-ups, packets and syncs, which a longer cycle shares among more
// requests. So the interval rises with the CPU utilization. But callers that wait for each response send less when
// responses are later. The Pacer therefore tries the opposite mode for one window now and then, and paces only while
// that does not lower the request rate. journal/event-loop.md has the measurements.
//
// Only GetBackgroundCores is safe for concurrent use.
type Pacer struct {
	coreCount  int
	getCPUTime func() time.Duration

	window paceSample
	// previousRate is the request rate of the last window, in requests per paceWindow.
	previousRate float64
	utilization  float64
	// interval is 0 while the node is not paced. A trial does not change it.
	interval    time.Duration
	trialPeriod int64

	backgroundShare atomic.Int64
	// busyDeadline is the time, in Unix nanoseconds, until which background work is limited.
	busyDeadline atomic.Int64
}

// paceSample describes the present window.
type paceSample struct {
	index    int64
	start    time.Time
	cpuTime  time.Duration
	interval time.Duration
	isTrial  bool
	// overlappingCount counts the requests that arrived while another one was unanswered.
	requestCount, overlappingCount, readCount int
}

// NewPacer returns the Pacer of a process that may use coreCount cores.
func NewPacer(coreCount int) *Pacer {
	p := &Pacer{coreCount: coreCount, getCPUTime: getProcessCPUTime, trialPeriod: minTrialPeriod}
	p.backgroundShare.Store(maxBackgroundShare)
	return p
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// CountRequests records the client requests of one read. isOverlapping tells whether the node has more than one unanswered request.
func (p *Pacer) CountRequests(count int, isOverlapping bool) {
	p.window.requestCount += count
	p.window.readCount++
	if isOverlapping {
		p.window.overlappingCount += count
	}
}

// GetInterval returns the least time from the start of one cycle to the next. It samples on demand, so an idle node has
// no timer for it.
func (p *Pacer) GetInterval(now time.Time) time.Duration {
	if index := now.UnixNano() / int64(paceWindow); index != p.window.index {
		p.startWindow(index, now)
	}
	return p.window.interval
}

func (p *Pacer) startWindow(index int64, now time.Time) {
	ended := p.window
	p.window = paceSample{index: index, start: now, cpuTime: p.getCPUTime()}
	elapsed := float64(max(now.Sub(ended.start), 1))
	rate := float64(ended.requestCount) * float64(paceWindow) / elapsed
	weight := min(elapsed/float64(4*paceWindow), 1)
	p.utilization += weight * (float64(p.window.cpuTime-ended.cpuTime)/elapsed/float64(p.coreCount) - p.utilization)
	if p.utilization > busyUtilization || p.utilization > busyUtilization/2 && now.UnixNano() < p.busyDeadline.Load() {
		p.busyDeadline.Store(now.Add(8 * paceWindow).UnixNano())
	}
	// A cycle must have requests to share its cost.
	canBatch := 2*ended.overlappingCount > ended.requestCount && rate > float64(paceWindow/maxPaceInterval) &&
		ended.requestCount < maxRequestsPerRead*ended.readCount
	wasPaced := p.interval != 0
	switch {
	case ended.isTrial:
		p.finishTrial(ended.interval != 0, rate)
	case p.interval == 0:
	case !canBatch:
		p.interval = max(p.interval-4*paceStep*time.Duration(max(index-ended.index, 1)), 0)
	case p.utilization > highUtilization:
		p.interval = min(p.interval+2*paceStep, maxPaceInterval)
	case p.utilization < lowUtilization:
		p.interval -= paceStep
	}
	p.previousRate = rate
	p.window.interval = p.interval
	if p.interval == 0 {
		p.backgroundShare.Store(maxBackgroundShare)
	}
	if index%p.trialPeriod == 0 && (p.interval != 0 || canBatch && p.utilization > highUtilization) {
		p.window.isTrial = true
		p.window.interval = 0
		if p.interval == 0 {
			p.window.interval = maxPaceInterval
		}
	}
	if p.interval == 0 && (wasPaced || p.utilization < lowUtilization) {
		p.trialPeriod = minTrialPeriod
	}
}

// finishTrial compares the request rate of a trial with that of the window before it.
func (p *Pacer) finishTrial(wasPaced bool, rate float64) {
	pacedRate, unpacedRate := p.previousRate, rate
	if wasPaced {
		pacedRate, unpacedRate = rate, p.previousRate
	}
	isHarmful := unpacedRate-pacedRate > maxRateLoss*unpacedRate+rateDeviationCount*math.Sqrt(unpacedRate+pacedRate)
	switch {
	case isHarmful && wasPaced:
		p.trialPeriod = min(2*p.trialPeriod, maxTrialPeriod)
	case isHarmful:
		p.interval = 0
	case wasPaced:
		p.interval = maxPaceInterval / 2
		p.trialPeriod = pacedTrialPeriod
	}
}

// RecordCycle gives background work the time that paced cycles do not need.
func (p *Pacer) RecordCycle(duration time.Duration) {
	if p.interval == 0 {
		return
	}
	change := int64(2)
	if duration > maxCycleTime {
		change = -int64(duration / (maxCycleTime / 10))
	}
	p.backgroundShare.Store(min(max(p.backgroundShare.Load()+change, minBackgroundShare), maxBackgroundShare))
}

// GetBackgroundCores returns the cores that the store's background work may use, or 0 for no limit.
func (p *Pacer) GetBackgroundCores() float64 {
	if time.Now().UnixNano() >= p.busyDeadline.Load() {
		return 0
	}
	return float64(p.backgroundShare.Load()) / 1000 * float64(p.coreCount)
}
