package nodeserver

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// This file is the only way into a shard. Every event, whether it comes from a client, a peer, a worker, a sync, a load,
// a timer or the core, passes through enterShard, and runs below runLocked. Nothing below runLocked may wait for a disk, a
// socket, a log line or another goroutine: an event leaves its I/O in an output, which is flushed after the unlock.
// test/shardlock checks that in an execution trace.

// shardEvent is a piece of work for one shard.
type shardEvent func(*shardRunner)

// entryMode tells what to do with an event whose shard is locked.
type entryMode int

const (
	// waitForLock returns after the event has run.
	waitForLock entryMode = iota
	// postToHolder leaves the event to the holder of the lock, unless maxPostedEvents are waiting. Waiting instead would
	// park a peer's only reader for as long as the work of the whole batch takes (journal/request-dispatch.md).
	postToHolder
	// alwaysPost is postToHolder for events whose number is already bounded.
	alwaysPost
)

// maxPostedEvents bounds an inbox. Beyond it a sender waits for the shard, so a busy shard slows its peers' input.
const maxPostedEvents = 4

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
	// boundedCount is the number of events with postToHolder.
	boundedCount int
	// running belongs to the holder of the shard's lock.
	running []shardEvent
}

func (b *shardInbox) tryPost(event shardEvent, mode entryMode) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if mode == postToHolder {
		if b.boundedCount == maxPostedEvents {
			return false
		}
		b.boundedCount++
	}
	b.events = append(b.events, event)
	b.hasEvents.Store(true)
	return true
}

// takeEvents runs under the shard's lock. Its result is valid until the next call.
func (b *shardInbox) takeEvents() []shardEvent {
	if !b.hasEvents.Load() {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.running, b.events = b.events, b.running[:0]
	b.boundedCount = 0
	b.hasEvents.Store(false)
	return b.running
}

// isLocked is a hint, with which a caller can prefer a shard that it need not wait for.
func (r *shardRunner) isLocked() bool { return r.lock.lockTime.Load() != 0 }

// enterShard runs event in the shard, and adds the resulting I/O to out. The events of one caller run in the order of
// its calls.
func (r *shardRunner) enterShard(out *output, event shardEvent, mode entryMode) {
	lock := &r.lock
	switch {
	case lock.mutex.TryLock():
		r.runLocked(out, event)
	case mode != waitForLock && lock.inbox.tryPost(event, mode):
	default:
		out.flushMessages()
		lock.mutex.Lock()
		r.runLocked(out, event)
	}
	// Whoever unlocks or posts looks at the inbox afterwards, so no event is left behind.
	for roundCount := 0; lock.inbox.hasEvents.Load(); roundCount++ {
		if roundCount > 0 {
			out.flushMessages()
		}
		if !lock.mutex.TryLock() {
			return
		}
		r.runLocked(out, nil)
	}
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
	r.shard.BeginEvents(start, id.Time(now.UnixMicro()))
	for _, earlier := range posted {
		earlier(r)
	}
	clear(posted)
	if event != nil {
		event(r)
	}
	r.setTimer(r.shard.FinishEvents(), start)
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
func (n *node) enterShards(shards shardSet, event shardEvent, mode entryMode) {
	out := acquireOutput(n)
	defer out.flushAndRelease()
	for shards &= 1<<len(n.shards) - 1; shards != 0; {
		index := bits.TrailingZeros64(uint64(shards))
		for rest := shards; rest != 0; rest &= rest - 1 {
			if candidate := bits.TrailingZeros64(uint64(rest)); !n.shards[candidate].isLocked() {
				index = candidate
				break
			}
		}
		n.shards[index].enterShard(out, event, mode)
		shards &^= 1 << index
	}
}
