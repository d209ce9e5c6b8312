package tuning

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	paceSampleInterval = 50 * time.Millisecond
	// The delay grows by two paceSteps above highUtilization and shrinks by one below lowUtilization.
	highUtilization, lowUtilization = 0.7, 0.55
	paceStep, maxPaceDelay          = 250 * time.Microsecond, 2 * time.Millisecond
	// The share of background work, in thousandths of a core, shrinks with each cycle that exceeds maxCycleTime.
	minBackgroundShare, maxBackgroundShare = 50, 400
	maxCycleTime                           = 2500 * time.Microsecond
)

// rateController sets the interval of the batch loops and the share of background work while the node is short of CPU time. With
// many clients and partitions most of that time goes to packets, wake-ups and syncs, which a larger batch shares. Below
// half of lowUtilization there is no delay and no limit. journal/batch-loop.md has the measurements.
type rateController struct {
	coreCount int
	// startTime is the origin of the monotonic time.
	startTime time.Time
	delay     atomic.Int64
	// backgroundShare is in thousandths of a core.
	backgroundShare atomic.Int64

	mutex sync.Mutex
	// The monotonic time and the process's CPU time at the last sample.
	sampleTime, cpuTime time.Duration
}

func (p *rateController) getTime() time.Duration { return time.Since(p.startTime) }

// getDelay returns the interval of the batch loops. It samples on demand, so an idle node has no timer for it.
func (p *rateController) getDelay(now time.Duration) time.Duration {
	if p.mutex.TryLock() {
		if now-p.sampleTime >= paceSampleInterval {
			p.takeSample(now)
		}
		p.mutex.Unlock()
	}
	return time.Duration(p.delay.Load())
}

// getBackgroundCores limits the store's background work while the node is short of CPU time.
func (p *rateController) getBackgroundCores() float64 {
	if p.getDelay(p.getTime()) == 0 {
		return 0
	}
	return float64(p.backgroundShare.Load()) / 1000 * float64(p.coreCount)
}

// recordCycle gives background work the time that the batch loops do not need.
func (p *rateController) recordCycle(duration time.Duration) {
	change := int64(2)
	if duration > maxCycleTime {
		change = -int64(duration / (maxCycleTime / 10))
	}
	p.backgroundShare.Store(min(max(p.backgroundShare.Load()+change, minBackgroundShare), maxBackgroundShare))
}

func (p *rateController) takeSample(now time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	elapsed := now - p.sampleTime
	delay := time.Duration(p.delay.Load())
	switch utilization := float64(cpuTime-p.cpuTime) / float64(elapsed) / float64(p.coreCount); {
	case utilization > highUtilization:
		delay += 2 * paceStep
	case utilization < lowUtilization/2:
		delay = 0
	case utilization < lowUtilization && delay > paceStep:
		delay -= paceStep
	}
	p.delay.Store(int64(min(max(delay, 0), maxPaceDelay)))
	p.sampleTime = now
	p.cpuTime = cpuTime
}
