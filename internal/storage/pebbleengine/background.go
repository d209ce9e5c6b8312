package pebbleengine

import (
	"sync"
	"time"
)

const (
	// Background work runs for minBusyTime between two pauses.
	minBusyTime = 500 * time.Microsecond
	// maxChargedTime limits what one interval of work is charged, because a long one has waited for the disk.
	maxChargedTime = 20 * time.Millisecond
	// Between these numbers of level 0 sublevels, the background share rises from its minimum to unlimited.
	minBehindSublevels, maxBehindSublevels = 8, 20
	// With more memtables than maxPausedMemTables, writes are about to stall.
	maxPausedMemTables   = 3
	backlogCheckInterval = 250 * time.Millisecond
)

// backgroundRateController divides one share of the CPU among all flushes and compactions. Each paced alone, they
// would together take the whole of a core after a checkpoint.
type backgroundRateController struct {
	mutex sync.Mutex
	// resumeTime is the end of the time that all earlier work has reserved.
	resumeTime time.Time
	// slack falls from 1 to 0 as Pebble falls behind. It is cached, because reading the metrics takes Pebble's mutex.
	slack     float64
	checkTime time.Time

	// stall is separate, because Pebble reports a write stall under its mutex.
	stall writeStall
}

// writeStall tracks whether Pebble blocks writes until a flush or a compaction ends. Requests then wait for background
// work, so that work must not pause (journal/overload.md).
type writeStall struct {
	mutex    sync.Mutex
	isActive bool
	endTime  time.Time
	// started is nil, or a channel that the next stall closes.
	started chan struct{}
}

func (s *writeStall) setActive(isActive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isActive = isActive
	s.endTime = time.Now()
	if s.started != nil {
		close(s.started)
		s.started = nil
	}
}

// watchStall returns a channel that the next stall closes. It returns nil during a stall, and for the
// backlogCheckInterval after it in which background work catches up.
func (s *writeStall) watchStall() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isActive || time.Since(s.endTime) < backlogCheckInterval {
		return nil
	}
	if s.started == nil {
		s.started = make(chan struct{})
	}
	return s.started
}

// pauseUntil sleeps until resumeTime or a write stall.
func (p *backgroundRateController) pauseUntil(resumeTime time.Time) {
	if duration := time.Until(resumeTime); duration > 0 {
		if started := p.stall.watchStall(); started != nil {
			select {
			case <-started:
			case <-time.After(duration):
			}
		}
	}
}

// chargeBackground accounts for background work that has run since start, and returns the time until which further work
// should leave the CPU to requests.
func (e *Engine) chargeBackground(start time.Time) (resumeTime time.Time) {
	if !e.isOpen.Load() {
		return start
	}
	cores := e.options.GetBackgroundCores()
	if cores == 0 {
		return start
	}
	rateController := &e.background
	now := time.Now()
	rateController.mutex.Lock()
	defer rateController.mutex.Unlock()
	if now.Sub(rateController.checkTime) > backlogCheckInterval {
		rateController.checkTime = now
		rateController.slack = e.measureSlack()
	}
	if rateController.slack == 0 || rateController.stall.watchStall() == nil {
		rateController.resumeTime = now
		return now
	}
	busyTime := min(now.Sub(start), maxChargedTime)
	if earliest := now.Add(-busyTime); rateController.resumeTime.Before(earliest) {
		rateController.resumeTime = earliest
	}
	rateController.resumeTime = rateController.resumeTime.Add(time.Duration(float64(busyTime) * rateController.slack / cores))
	return rateController.resumeTime
}

func (e *Engine) measureSlack() float64 {
	// A reopening holds the mutex while it waits for the compaction that calls this.
	if !e.access.readMutex.TryRLock() {
		return 0
	}
	defer e.access.readMutex.RUnlock()
	metrics := e.pebble.Metrics()
	if metrics.MemTable.Count > maxPausedMemTables {
		return 0
	}
	return min(max(float64(maxBehindSublevels-metrics.Levels[0].Sublevels)/(maxBehindSublevels-minBehindSublevels), 0), 1)
}
