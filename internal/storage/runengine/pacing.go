package runengine

import "time"

const (
	// maxChargedTime limits what one write of a merge is charged. It is twice the CPU time of writeBufferBytes, and a longer
	// interval has waited for the disk or for a processor.
	maxChargedTime = 1500 * time.Microsecond
	// From minContendedQueryRate queries a second on, and for copyMemory after a chunk of a copy, merges write at most minMergeRate bytes a second plus
	// mergeRateFactor times the rate of commits. A steady state needs about 2.3 times, so a backlog shrinks too.
	minContendedQueryRate = 500
	minMergeRate          = 2 << 20
	mergeRateFactor       = 4.0
	rateSampleInterval    = time.Second
	copyMemory            = time.Second
	// Merges without any pacing would overload a busy node, so behindSpeedFactor comes first.
	behindSpeedFactor = 2
	// rateMemory is the time constant of the rate of commits, which a checkpoint makes uneven.
	rateMemory = 10 * time.Second
)

// mergePacer spreads merges over time, so that requests meet neither a busy processor nor a queue at the disk.
// Engine.mutex guards it.
type mergePacer struct {
	// resumeTime is the end of the time that the work of all merges has reserved.
	resumeTime time.Duration

	// The totals at sampleTime, and the rates a second before it.
	sampleTime                 time.Duration
	committedBytes, queryCount int64
	commitRate, queryRate      float64
}

func (p *mergePacer) sampleRates(now time.Duration, statistics *counters) {
	elapsed := now - p.sampleTime
	if elapsed < rateSampleInterval {
		return
	}
	committedBytes := statistics.committedBytes.Load()
	queryCount := statistics.gets.queryCount.Load() + statistics.scans.queryCount.Load()
	p.queryRate = float64(queryCount-p.queryCount) / elapsed.Seconds()
	p.commitRate += min(float64(elapsed)/float64(rateMemory), 1) * (float64(committedBytes-p.committedBytes)/elapsed.Seconds() - p.commitRate)
	p.sampleTime, p.committedBytes, p.queryCount = now, committedBytes, queryCount
}

// paceMerge follows a write of byteCount bytes by a merge that has worked since start. It returns the time at which the
// merge resumes.
func (s *mergeScheduler) paceMerge(start time.Duration, byteCount int) time.Duration {
	e := s.engine
	now := e.options.GetTime()
	if e.overdueCount.Load() > 0 {
		return now
	}
	busyTime := min(now-start, maxChargedTime)
	var reserved time.Duration
	if cores := e.common.GetBackgroundCores(); cores != 0 {
		reserved = time.Duration(float64(busyTime) / cores)
	}
	e.mutex.Lock()
	p := &s.pacer
	if p.sampleRates(now, &e.statistics); p.queryRate >= minContendedQueryRate || now < time.Duration(e.copyDeadline.Load()) {
		reserved = max(reserved, time.Duration(float64(byteCount)/(minMergeRate+mergeRateFactor*p.commitRate)*float64(time.Second)))
	}
	if e.behindCount.Load() > 0 {
		reserved /= behindSpeedFactor
	}
	p.resumeTime = max(p.resumeTime, now-busyTime) + reserved
	delay := p.resumeTime - now
	e.mutex.Unlock()
	if delay <= 0 {
		return now
	}
	e.options.Sleep(delay)
	return e.options.GetTime()
}

// recordCopy follows the read or the write of a chunk. A missing replica is more urgent than the merges that can wait.
func (s *mergeScheduler) recordCopy() {
	s.engine.copyDeadline.Store(int64(s.engine.options.GetTime() + copyMemory))
}
