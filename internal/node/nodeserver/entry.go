package nodeserver

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// This file is the only way into a shard. Every event, whether it comes from a client, a peer, a worker, a sync, a load,
// a timer or the core, runs below runLocked. Nothing below runLocked may wait for a disk, a
// socket, a log line or another goroutine: an event leaves its I/O in an output, which is flushed after the unlock.
// test/availability/shardlock checks that in an execution trace.

// shardEvent is a piece of work for one shard.
type shardEvent func(*shardRunner)

// maxPostedBytes bounds an inbox. Beyond it a peer's reader waits for the shard, so a busy shard slows its peers' input.
const maxPostedBytes = 1 << 20

// shardLock is the part of a shardRunner that only this file uses.
type shardLock struct {
	mutex sync.Mutex
	// lockTime is the monotonic time at which the present holder took mutex, or 0.
	lockTime atomic.Int64
	inbox    shardInbox
	holds    holdStatistics
}

// shardInbox holds the events that the next holder of the lock runs first.
type shardInbox struct {
	hasEvents atomic.Bool
	mutex     sync.Mutex
	events    []shardEvent
	// byteCount is the size of the messages that the events hold.
	byteCount int
	// running belongs to the holder of the shard's lock.
	running []shardEvent
}

func (b *shardInbox) addEvent(event shardEvent, byteCount int) (isFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.events = append(b.events, event)
	b.byteCount += byteCount
	b.hasEvents.Store(true)
	return b.byteCount > maxPostedBytes
}

// takeEvents runs under the shard's lock. Its result is valid until the next call.
func (b *shardInbox) takeEvents() []shardEvent {
	if !b.hasEvents.Load() {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.running, b.events = b.events, b.running[:0]
	b.byteCount = 0
	b.hasEvents.Store(false)
	return b.running
}

// isLocked is a hint, with which a caller can prefer a shard that it need not wait for.
func (r *shardRunner) isLocked() bool { return r.lock.lockTime.Load() != 0 }

// enterShard runs event in the shard, and adds the resulting I/O to out. The events of one caller run in the order of
// its calls, whether it enters or posts.
func (r *shardRunner) enterShard(out *output, event shardEvent) {
	if !r.lock.mutex.TryLock() {
		out.flushMessages()
		r.lock.mutex.Lock()
	}
	r.runLocked(out, event)
}

// runLocked runs the posted events and event, which may be nil, and then releases the lock that its caller has taken.
func (r *shardRunner) runLocked(out *output, event shardEvent) {
	lock := &r.lock
	// The time must be later than the arrival of every message. A replica would otherwise take an entry's time for a
	// lead of the partition's clock, and fire timers early as a primary.
	posted := lock.inbox.takeEvents()
	now := time.Now()
	start := now.Sub(r.node.startTime)
	lock.lockTime.Store(int64(start))
	r.output = out
	coreTime := r.node.coreClock.GetTime()
	r.shard.BeginEvents(coreTime, id.Time(now.UnixMicro()))
	for _, earlier := range posted {
		earlier(r)
	}
	clear(posted)
	if event != nil {
		event(r)
	}
	if r.coreDeadline != 0 && r.coreDeadline <= coreTime {
		r.shard.Tick()
	}
	r.setDeadline(r.shard.FinishEvents(), coreTime, start)
	r.output = nil
	lock.holds.recordHold(start, r.node.getMonotonicTime()-start)
	lock.lockTime.Store(0)
	lock.mutex.Unlock()
}

// shardSet has a bit for each shard's index.
type shardSet uint64

const allShards = ^shardSet(0)

// enterShards is enterShard for each shard in shards, followed by the resulting I/O. It visits the shards that are not
// locked first, because waiting for one parks the thread.
func (n *node) enterShards(shards shardSet, event shardEvent) {
	out := acquireOutput(n)
	defer out.flushAndRelease()
	for shards &= 1<<len(n.shards) - 1; shards != 0; {
		index := n.selectUnlockedShard(shards, 0)
		n.shards[index].enterShard(out, event)
		shards &^= 1 << index
	}
}

// selectUnlockedShard returns the first of shards from the index first on, cyclically, that is not locked. If all are,
// it returns the first.
func (n *node) selectUnlockedShard(shards shardSet, first int) (index int) {
	const bitCount = 64
	rotated := bits.RotateLeft64(uint64(shards), -first)
	for rest := rotated; rest != 0; rest &= rest - 1 {
		if index := (first + bits.TrailingZeros64(rest)) % bitCount; !n.shards[index].isLocked() {
			return index
		}
	}
	return (first + bits.TrailingZeros64(rotated)) % bitCount
}

// postToShards runs event in each shard in shards, now or later. The event loop does that, and sends the output with
// that of its cycle, unless it would have to wake for it.
func (n *node) postToShards(shards shardSet, event shardEvent) {
	var out *output
	if !n.loop.isCycleExpected() {
		out = acquireOutput(n)
		defer out.flushAndRelease()
	}
	var posted shardSet
	for index, runner := range n.shards {
		switch {
		case shards&(1<<index) == 0:
		case out != nil && runner.lock.mutex.TryLock():
			runner.runLocked(out, event)
		default:
			runner.lock.inbox.addEvent(event, 0)
			posted |= 1 << index
		}
	}
	n.loop.scheduleShards(posted)
}
