package node

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	paceSampleInterval = 50 * time.Millisecond
	// The delay grows by paceStep above highUtilization and shrinks below lowUtilization.
	highUtilization, lowUtilization = 0.75, 0.6
	paceStep, maxPaceDelay          = 250 * time.Microsecond, 2 * time.Millisecond
	maxBackgroundPause              = 30 * time.Millisecond
	// Batches of these sizes gain too little from a delay.
	fullRequestBatch = 48
	fullSyncBytes    = 64 << 10
)

// pacer delays small batches of requests and small syncs while the node is short of CPU time. With many clients and
// partitions most of that time goes to packets, wake-ups and syncs, which a larger batch shares. Below
// lowUtilization there is no delay. journal/request-dispatch.md has the measurements.
type pacer struct {
	coreCount int
	// startTime is the origin of the monotonic time.
	startTime time.Time
	delay     atomic.Int64

	mutex sync.Mutex
	// The monotonic time and the process's CPU time at the last sample.
	sampleTime, cpuTime time.Duration
}

// getDelay returns the interval between two small batches. It samples on demand, so an idle node has no timer for it.
func (p *pacer) getDelay(now time.Duration) time.Duration {
	if p.mutex.TryLock() {
		if now-p.sampleTime >= paceSampleInterval {
			p.adjustDelay(now)
		}
		p.mutex.Unlock()
	}
	return time.Duration(p.delay.Load())
}

// getBackgroundPause limits a background task to a third of a core while the node is short of CPU time.
func (p *pacer) getBackgroundPause(busyTime time.Duration) time.Duration {
	if p.getDelay(time.Since(p.startTime)) == 0 {
		return 0
	}
	return min(2*busyTime, maxBackgroundPause)
}

func (p *pacer) adjustDelay(now time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	cpuTime, elapsed := time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), now-p.sampleTime
	delay := time.Duration(p.delay.Load())
	switch utilization := float64(cpuTime-p.cpuTime) / float64(elapsed) / float64(p.coreCount); {
	case utilization > highUtilization:
		delay += paceStep
	case utilization < lowUtilization/2:
		delay = 0
	case utilization < lowUtilization:
		delay -= paceStep
	}
	p.delay.Store(int64(min(max(delay, 0), maxPaceDelay)))
	p.sampleTime, p.cpuTime = now, cpuTime
}
