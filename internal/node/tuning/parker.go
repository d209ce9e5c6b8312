package tuning

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// yieldInterval is well below the 10 ms after which the runtime's monitor takes the processor of a goroutine that has not
// yielded and is in a system call. The monitor then polls every 20 µs for a while.
const yieldInterval = 6 * time.Millisecond

// The states of a Parker.
const (
	parkerRunning uint32 = iota
	parkerNotified
	parkerInKernel
	parkerInScheduler
)

// Parker lets one goroutine wait for notifications from others, in the way that its Activity selects.
type Parker struct {
	state     atomic.Uint32
	wakeups   chan struct{}
	activity  Activity
	yieldTime time.Time
}

// NewParker returns a Parker without a notification.
func NewParker() *Parker { return &Parker{wakeups: make(chan struct{}, 1)} }

// Notify ends the present or the next Wait. It does not block.
func (p *Parker) Notify() {
	switch p.state.Swap(parkerNotified) {
	case parkerInKernel:
		wakeFutex(&p.state)
	case parkerInScheduler:
		p.wakeups <- struct{}{}
	}
}

// Wait consumes all notifications so far, and waits if there are none. After ctx has ended it returns false, and must
// not be called again.
func (p *Parker) Wait(ctx context.Context) bool {
	start, isActive := p.activity.BeginWait()
	if isActive && start.Sub(p.yieldTime) > yieldInterval {
		p.yieldTime = start
		runtime.Gosched()
	}
	if isActive && p.state.CompareAndSwap(parkerRunning, parkerInKernel) {
		waitForFutex(&p.state, parkerInKernel, start.Add(MaxKernelWait))
		p.state.CompareAndSwap(parkerInKernel, parkerRunning)
	}
	if p.state.CompareAndSwap(parkerRunning, parkerInScheduler) {
		select {
		case <-p.wakeups:
		case <-ctx.Done():
			return false
		}
	}
	p.state.Swap(parkerRunning)
	p.activity.EndWait(start)
	return ctx.Err() == nil
}
