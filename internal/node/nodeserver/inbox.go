package nodeserver

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// maxPostedActions bounds an inbox. Beyond it a sender waits for the shard, so a blocked shard stops its peers' input.
const maxPostedActions = 4

// shardInbox holds actions for a shard whose lock was taken. The next holder of the lock runs them first, and a holder
// that leaves takes the lock again for them. Waiting instead would park a peer's only reader for as long as the work of
// the whole batch takes (journal/request-dispatch.md).
type shardInbox struct {
	hasActions atomic.Bool
	mutex      sync.Mutex
	actions    []func(*shardRunner)
	// running belongs to the holder of the shard's lock.
	running []func(*shardRunner)
}

func (b *shardInbox) tryPost(action func(*shardRunner)) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.actions) == maxPostedActions {
		return false
	}
	b.actions = append(b.actions, action)
	b.hasActions.Store(true)
	return true
}

// takeActions runs under the shard's lock. Its result is valid until the next call.
func (b *shardInbox) takeActions() []func(*shardRunner) {
	if !b.hasActions.Load() {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.running, b.actions = b.actions, b.running[:0]
	b.hasActions.Store(false)
	return b.running
}

// postToShards is runOnShards, except that action may run on another goroutine after the call has returned. The actions
// of one caller run on a shard in the order of its calls.
func (n *node) postToShards(shards shardSet, action func(*shardRunner)) {
	out := acquireOutput(n)
	defer out.flushAndRelease()
	var lockedShards shardSet
	for shards &= 1<<len(n.shards) - 1; shards != 0; shards &= shards - 1 {
		if runner := n.shards[bits.TrailingZeros64(uint64(shards))]; runner.tryLock(out) {
			action(runner)
			runner.flushAndUnlock()
		} else if !runner.inbox.tryPost(action) {
			lockedShards |= 1 << runner.index
		} else if runner.tryLock(out) {
			// The holder may have left before the action was posted.
			runner.flushAndUnlock()
		}
	}
	if lockedShards != 0 {
		out.flushMessages()
		n.runOnShards(lockedShards, action)
	}
}
