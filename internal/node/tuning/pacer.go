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
	// Pacing starts above startUtilization and ends below stopUtilization.
	startUtilization, stopUtilization = 0.3, 0.15
	// The interval is maxPaceInterval times the utilization to the power of 1.5, so spare CPU time goes to latency. It
	// exceeds basePaceInterval only while a cycle has fewer than fullCycleRequests.
	basePaceInterval, maxPaceInterval = 1500 * time.Microsecond, 3 * time.Millisecond
	fullCycleRequests                 = 20
	// coreSampleWindows separate two samples of the cores, whose counters have a resolution of 10 ms.
	coreSampleWindows = 8
	// The utilization of the cores counts up to maxNetworkFactor times that of the process. The rest is foreign work.
	maxNetworkFactor = 6
	// The number of windows from one trial to the next. It doubles with each result that confirms the present mode.
	minTrialPeriod, maxPacedTrialPeriod, maxTrialPeriod = 8, 64, 256
	// Pacing is harmful if it lowers the request rate by more than harmfulLoss, and harmless if by less than harmlessLoss,
	// each with a margin of standard deviations. Trials accumulate until one of the two is shown. An estimate above harmfulLoss
	// is never harmless.
	harmfulLoss, harmfulMargin   = 0.05, 3
	harmlessLoss, harmlessMargin = 0.15, 1.5
	// Pacing starts only after minStartTrials, because the rate of waiting callers varies far more than a Poisson process's.
	minStartTrials = 7
	// With maxRequestsPerRead, the clients batch by themselves.
	maxRequestsPerRead = 8

	// A cycle that has work left after usualHelpDelay, or after half the interval, wakes another thread. shortHelpDelay
	// applies without pacing, while the process uses minBusyCores and leaves minIdleCores.
	usualHelpDelay, shortHelpDelay = 250 * time.Microsecond, 40 * time.Microsecond
	minBusyCores, minIdleCores     = 0.9, 1.2

	// Background work is limited from busyUtilization on, until the utilization falls below half of that.
	busyUtilization = 0.6
	// The share of background work, in thousandths of a core, shrinks with each cycle that exceeds maxCycleTime. Merges
	// are charged elapsed time, which on a busy core is several times their CPU time, and fall behind with a smaller share.
	minBackgroundShare, maxBackgroundShare = 200, 400
	maxCycleTime                           = 2500 * time.Microsecond
	// While the loop is behind, background work gets pausedBackgroundShare. That is limited to one part in pauseDivisor of
	// the time, and to maxPauseCredit in a row, so that merges keep up under a load that leaves the loop no slack.
	pausedBackgroundShare = 20
	pauseDivisor          = 3
	maxPauseCredit        = 5 * time.Second
)

// Pacer sets the interval between the cycles of a node's event loop, and the share of background work.
//
// Most of the CPU time of a short cycle goes to wake-ups, packets and syncs, which a longer cycle shares among more
// requests. So the interval rises with the CPU utilization. But callers that wait for each response send less when
// responses are later. The Pacer therefore tries the opposite mode for one window now and then, and paces only while
// that does not lower the request rate. journal/event-loop.md has the measurements.
//
// Only GetBackgroundCores, GetUtilization and Copies are safe for concurrent use.
type Pacer struct {
	Copies CopyYielder

	coreCount  int
	getCPUTime func() time.Duration
	// sampleCores returns the utilization of the process's cores since its last call, by any process or the kernel.
	sampleCores func(coreCount int) float64
	quota       quotaMeter

	window paceSample
	// previousRate is the request rate of the last window, in requests per paceWindow.
	previousRate float64
	// processUtilization is a moving average, relative to the CPU quota if there is one, and coreUtilization the last result of sampleCores.
	processUtilization, coreUtilization float64
	// cycleUtilization is the moving average of the cycles' part of the cores.
	cycleUtilization float64
	// isPaced is the mode outside of trials.
	isPaced bool
	// decidedPeriod is the trialPeriod that the last decision has set.
	trialPeriod, decidedPeriod int64
	// The sums of the request rates in the undecided trials, and in the windows before them.
	pacedSum, unpacedSum float64
	trialCount           int
	// wasHarmful is the result of the last decision.
	wasHarmful bool
	// batchIndex is the last window that followed one with requests to batch.
	batchIndex int64

	// pauseCredit is the time for which background work may still be paused.
	pauseCredit time.Duration
	isPaused    atomic.Bool

	// sharedUtilization has the bits of processUtilization.
	sharedUtilization atomic.Uint64
	backgroundShare   atomic.Int64
	// busyDeadline is the time, in Unix nanoseconds, until which background work is limited.
	busyDeadline atomic.Int64
}

// paceSample describes the present window.
type paceSample struct {
	index   int64
	start   time.Time
	cpuTime time.Duration
	// cycleTime is the duration of the window's cycles.
	cycleTime time.Duration
	interval  time.Duration
	isTrial   bool
	RequestCounts
	// wasBehind is true if a cycle has left input unread.
	wasBehind bool
}

// RequestCounts describes the requests of clients.
type RequestCounts struct {
	// OverlappingCount counts the requests that arrived while another one was unanswered, and ReadCount the reads that
	// have delivered requests.
	RequestCount, OverlappingCount, ReadCount int
}

// Add adds the counts of other.
func (c *RequestCounts) Add(other RequestCounts) {
	c.RequestCount += other.RequestCount
	c.OverlappingCount += other.OverlappingCount
	c.ReadCount += other.ReadCount
}

// NewPacer returns the Pacer of a process that may use coreCount cores.
func NewPacer(coreCount int) *Pacer {
	p := &Pacer{coreCount: coreCount, getCPUTime: getProcessCPUTime, sampleCores: new(coreMeter).sampleUtilization}
	p.setMode(false, minTrialPeriod)
	p.backgroundShare.Store(maxBackgroundShare)
	return p
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// CountRequests adds counts to the present window.
func (p *Pacer) CountRequests(counts RequestCounts) { p.window.Add(counts) }

// IsWindowOver reports whether GetInterval would evaluate the counts of the requests.
func (p *Pacer) IsWindowOver(now time.Time) bool {
	return now.UnixNano()/int64(paceWindow) != p.window.index
}

// IsPaced reports whether the loop is paced outside of trials.
func (p *Pacer) IsPaced() bool { return p.isPaced }

// HasPauseCredit reports whether background work may be paused while the loop is behind.
func (p *Pacer) HasPauseCredit() bool { return p.pauseCredit > 0 }

// GetBusyCoreCount returns the number of whole cores that the process has recently used.
func (p *Pacer) GetBusyCoreCount() int {
	return int(p.processUtilization * p.quota.limitCores(p.coreCount))
}

// GetInterval returns the least time from the start of one cycle to the next. now is the time of the latest poll, up to
// which the requests have been counted. It samples on demand, so an idle node has no timer for it.
func (p *Pacer) GetInterval(now time.Time) time.Duration {
	if p.IsWindowOver(now) {
		p.startWindow(now.UnixNano()/int64(paceWindow), now)
	}
	return p.window.interval
}

// GetHelpDelay returns the time after which a cycle that has work left wakes another thread. The short delay doubles the
// CPU time of a request, so it is only for callers that wait for one saturated thread beside idle cores.
func (p *Pacer) GetHelpDelay() time.Duration {
	coreCount := p.quota.limitCores(p.coreCount)
	if !p.isPaced && p.window.interval == 0 && p.processUtilization*coreCount >= minBusyCores &&
		(1-max(p.processUtilization, p.coreUtilization))*coreCount >= minIdleCores {
		return shortHelpDelay
	}
	return max(usualHelpDelay, p.window.interval/2)
}

func (p *Pacer) startWindow(index int64, now time.Time) {
	ended := p.window
	p.window = paceSample{index: index, start: now, cpuTime: p.getCPUTime()}
	elapsed := max(now.Sub(ended.start), 1)
	rate := float64(ended.RequestCount) * float64(paceWindow) / float64(elapsed)
	p.recordCPUTime(now, p.window.cpuTime-ended.cpuTime, ended.cycleTime, elapsed)
	p.updatePause(ended.wasBehind, elapsed)
	// A cycle must have requests to share its cost. One window without them can be a pause of the callers.
	canBatch := 2*ended.OverlappingCount > ended.RequestCount && rate > float64(paceWindow/basePaceInterval) &&
		ended.RequestCount < maxRequestsPerRead*ended.ReadCount
	if canBatch {
		p.batchIndex = index
	}
	if canBatch && index%coreSampleWindows == 0 {
		// On a tunnelled network, the packets take several times the CPU time of the process.
		p.coreUtilization = p.sampleCores(p.coreCount)
		p.quota.refreshQuota(now)
	}
	utilization := min(max(p.processUtilization, min(p.coreUtilization, maxNetworkFactor*p.processUtilization)), 1)
	if ended.isTrial {
		p.finishTrial(rate)
	} else if p.isPaced && (index-p.batchIndex > 2 || utilization < stopUtilization) || index-p.batchIndex > maxTrialPeriod {
		p.setMode(false, minTrialPeriod)
	}
	p.previousRate = rate
	p.window.isTrial = index%p.trialPeriod == 0 && canBatch && (p.isPaced || utilization > startUtilization)
	if p.isPaced != p.window.isTrial {
		fullInterval := time.Duration(fullCycleRequests * float64(paceWindow) / max(rate, 1))
		// Packets that cost CPU time outside the process gain more from a longer cycle (journal/packets.md).
		networkFactor := 2 - min(p.processUtilization/max(utilization, stopUtilization), 1)
		if p.Copies.IsCopying(now) {
			// A copy yields to the loop, so of the process's CPU time only the cycles count.
			utilization -= max(min(p.processUtilization, utilization)-p.cycleUtilization, 0)
		}
		scaled := time.Duration(min(networkFactor*math.Pow(utilization, 1.5), 1) * float64(maxPaceInterval))
		p.window.interval = min(scaled, max(basePaceInterval, fullInterval))
	}
	if !p.isPaced {
		p.backgroundShare.Store(maxBackgroundShare)
	}
}

func (p *Pacer) updatePause(wasBehind bool, elapsed time.Duration) {
	if p.isPaused.Load() {
		p.pauseCredit -= elapsed
	}
	p.pauseCredit = min(p.pauseCredit+elapsed/pauseDivisor, maxPauseCredit)
	p.isPaused.Store(wasBehind && p.pauseCredit > 0)
}

func (p *Pacer) recordCPUTime(now time.Time, cpuTime, cycleTime, elapsed time.Duration) {
	weight := min(float64(elapsed)/float64(4*paceWindow), 1)
	p.processUtilization += weight * (float64(cpuTime)/float64(elapsed)/p.quota.limitCores(p.coreCount) - p.processUtilization)
	p.cycleUtilization += weight * (float64(cycleTime)/float64(elapsed)/float64(p.coreCount) - p.cycleUtilization)
	p.sharedUtilization.Store(math.Float64bits(p.processUtilization))
	wasBusy := now.UnixNano() < p.busyDeadline.Load()
	if p.processUtilization > busyUtilization || wasBusy && p.processUtilization > busyUtilization/2 {
		p.busyDeadline.Store(now.Add(8 * paceWindow).UnixNano())
	}
}

// finishTrial compares the request rate of a trial with that of the window before it.
func (p *Pacer) finishTrial(rate float64) {
	pacedRate, unpacedRate := rate, p.previousRate
	if p.isPaced {
		pacedRate, unpacedRate = unpacedRate, pacedRate
	}
	p.trialCount++
	p.pacedSum += pacedRate
	p.unpacedSum += unpacedRate
	loss, deviation := p.unpacedSum-p.pacedSum, math.Sqrt(p.unpacedSum+p.pacedSum)
	isHarmless := loss+harmlessMargin*deviation < harmlessLoss*p.unpacedSum && loss < harmfulLoss*p.unpacedSum &&
		(p.isPaced || p.trialCount >= minStartTrials)
	if !isHarmless && loss-harmfulMargin*deviation <= harmfulLoss*p.unpacedSum {
		p.trialPeriod = minTrialPeriod
		if p.isPaced && loss-harmlessMargin*deviation <= 0 {
			// An unpaced window overloads a busy node, so a loss within the noise does not make trials frequent.
			p.trialPeriod = min(p.decidedPeriod<<min(p.trialCount-1, 3), maxPacedTrialPeriod)
		}
		return
	}
	// One pause of the process can empty a window, so established pacing ends only at the second harmful result in a row.
	needsRepetition := p.isPaced && !isHarmless && !p.wasHarmful && p.decidedPeriod == maxPacedTrialPeriod
	if p.wasHarmful = !isHarmless; needsRepetition {
		p.setMode(true, p.decidedPeriod)
		p.trialPeriod = minTrialPeriod
		return
	}
	period := int64(minTrialPeriod)
	if isHarmless && p.isPaced {
		period = min(2*p.decidedPeriod, maxPacedTrialPeriod)
	} else if !isHarmless && !p.isPaced {
		period = min(2*p.decidedPeriod, maxTrialPeriod)
	}
	p.setMode(isHarmless, period)
}

func (p *Pacer) setMode(isPaced bool, trialPeriod int64) {
	p.isPaced = isPaced
	p.trialPeriod, p.decidedPeriod = trialPeriod, trialPeriod
	p.pacedSum, p.unpacedSum, p.trialCount = 0, 0, 0
}

// RecordCycle gives background work the time that paced cycles do not need. isBehind tells that the cycle has left
// input unread.
func (p *Pacer) RecordCycle(duration time.Duration, isBehind bool) {
	p.window.wasBehind = p.window.wasBehind || isBehind
	p.window.cycleTime += duration
	if !p.isPaced {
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
	share := p.backgroundShare.Load()
	if p.isPaused.Load() {
		share = pausedBackgroundShare
	}
	return float64(share) / 1000 * p.quota.limitCores(p.coreCount)
}

// GetUtilization returns the part of its cores that the process has used in about the last 100 ms.
func (p *Pacer) GetUtilization() float64 { return math.Float64frombits(p.sharedUtilization.Load()) }
