package wait

import (
	"sync/atomic"
	"time"
)

var clockOrigin = time.Now()

// StallDetector tells operations that are slow or many from ones that have stopped. The zero value is ready, and its
// methods are safe for concurrent use.
type StallDetector struct {
	runningCount atomic.Int64
	// progressTime is the time since clockOrigin at which an operation last ended, or began while none was running.
	progressTime atomic.Int64
}

// BeginOperation must be followed by EndOperation.
func (d *StallDetector) BeginOperation() {
	if d.runningCount.Load() == 0 {
		d.progressTime.Store(int64(time.Since(clockOrigin)))
	}
	d.runningCount.Add(1)
}

// EndOperation counts as progress for all running operations.
func (d *StallDetector) EndOperation() {
	d.progressTime.Store(int64(time.Since(clockOrigin)))
	d.runningCount.Add(-1)
}

// IsStalled reports whether operations have been running for longer than timeout without any of them ending.
func (d *StallDetector) IsStalled(timeout time.Duration) bool {
	now := time.Since(clockOrigin)
	return d.runningCount.Load() > 0 && now-time.Duration(d.progressTime.Load()) > timeout
}
