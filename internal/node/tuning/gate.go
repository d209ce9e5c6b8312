package tuning

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minSlotDuration is the shortest slot that is worth two context switches.
	minSlotDuration = 100 * time.Microsecond
	// Background work that waits gets a slot of at least the cycle's duration over slotDivisor, up to maxOwedSlot.
	slotDivisor, maxOwedSlot = 3, time.Millisecond
	unlimitedSlotEnd         = math.MaxInt64
)

// BackgroundGate confines flushes and merges to slots between the cycles of an event loop that has one core. The kernel
// would give each of their threads as much time as the loop, even while requests queue
// (journal/where-the-time-goes-one-core.md). Its methods are safe for concurrent use.
type BackgroundGate struct {
	origin time.Time
	// slotEnd is the time since origin until which background work may run.
	slotEnd atomic.Int64
	// slotCount is the futex on which the holder of waiterMutex waits, while hasWaiter is true.
	slotCount atomic.Uint32
	hasWaiter atomic.Bool

	// waiterMutex lets only one waiter keep its processor. It guards yieldTime.
	waiterMutex sync.Mutex
	yieldTime   time.Time
}

// NewBackgroundGate returns an open BackgroundGate.
func NewBackgroundGate() *BackgroundGate {
	g := &BackgroundGate{origin: time.Now()}
	g.slotEnd.Store(unlimitedSlotEnd)
	return g
}

func (g *BackgroundGate) isOpen() bool { return int64(time.Since(g.origin)) < g.slotEnd.Load() }

// AwaitSlot separates short steps of background work. It waits for at most MaxKernelWait and the earlier callers, so a
// loop that blocks cannot stop that work.
func (g *BackgroundGate) AwaitSlot() {
	if g.isOpen() {
		return
	}
	g.waiterMutex.Lock()
	defer g.waiterMutex.Unlock()
	now := time.Now()
	if now.Sub(g.yieldTime) > yieldInterval {
		g.yieldTime = now
		runtime.Gosched()
	}
	slotCount := g.slotCount.Load()
	g.hasWaiter.Store(true)
	if !g.isOpen() {
		waitForFutex(&g.slotCount, slotCount, now.Add(MaxKernelWait))
	}
	g.hasWaiter.Store(false)
}

// GetOwedSlot returns the least pause after a cycle of cycleDuration. It is 0 if no background work waits.
func (g *BackgroundGate) GetOwedSlot(cycleDuration time.Duration) time.Duration {
	if !g.hasWaiter.Load() {
		return 0
	}
	return min(max(cycleDuration/slotDivisor, minSlotDuration), maxOwedSlot)
}

// OpenSlot starts a slot of duration, unless that is too short.
func (g *BackgroundGate) OpenSlot(duration time.Duration) {
	if duration >= minSlotDuration {
		g.setSlotEnd(int64(time.Since(g.origin) + duration))
	}
}

// Open starts a slot that lasts until Close or OpenSlot.
func (g *BackgroundGate) Open() { g.setSlotEnd(unlimitedSlotEnd) }

// Close ends the slot.
func (g *BackgroundGate) Close() { g.slotEnd.Store(0) }

func (g *BackgroundGate) setSlotEnd(end int64) {
	if g.slotEnd.Load() == end {
		return
	}
	g.slotEnd.Store(end)
	g.slotCount.Add(1)
	if g.hasWaiter.Load() {
		wakeFutex(&g.slotCount)
	}
}
