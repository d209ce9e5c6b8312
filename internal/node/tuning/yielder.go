package tuning

import (
	"sync/atomic"
	"time"
)

const (
	// A copy runs for minStepDuration before it yields its core.
	minStepDuration = 60 * time.Microsecond
	// After a yield that has taken maxYieldDuration, it keeps the core for one part in owedDivisor of that time. Beside a process
	// that is always busy, each step would otherwise wait for a whole time slice.
	maxYieldDuration, owedDivisor = 2 * time.Millisecond, 4
	// copyMemory is the time after a step for which a copy counts as running.
	copyMemory = 200 * time.Millisecond
)

// CopyYielder gives requests precedence over the threads of copies. The kernel lets a thread finish its time slice of some
// milliseconds, and a write needs five wake-ups on two nodes (journal/slices-in-copies.md). A lower priority would also delay
// whoever waits for a lock of such a thread. The zero value is ready, and its methods are safe for concurrent use.
type CopyYielder struct {
	// coreYieldTime is the earliest time of the next yield, since clockOrigin.
	coreYieldTime atomic.Int64
}

var clockOrigin = time.Now()

// RecordStep is YieldCore for a copy that a BackgroundGate confines, to which a yield adds nothing.
func (y *CopyYielder) RecordStep() { y.coreYieldTime.Store(int64(time.Since(clockOrigin))) }

// YieldCore separates steps of a copy that take about 100 µs. The caller holds no lock.
func (y *CopyYielder) YieldCore() {
	start := time.Since(clockOrigin)
	if int64(start) < y.coreYieldTime.Load() {
		return
	}
	yieldThread()
	end := time.Since(clockOrigin)
	y.coreYieldTime.Store(int64(end + computeStepDuration(end-start)))
}

func computeStepDuration(yieldDuration time.Duration) time.Duration {
	if yieldDuration < maxYieldDuration {
		return minStepDuration
	}
	return min(yieldDuration/owedDivisor, maxYieldDuration)
}

// IsCopying reports whether a copy has had a step in the last copyMemory.
func (y *CopyYielder) IsCopying(now time.Time) bool {
	yieldTime := time.Duration(y.coreYieldTime.Load())
	return yieldTime != 0 && now.Sub(clockOrigin) < yieldTime+copyMemory
}
