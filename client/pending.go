package client

import (
	"context"
	"time"
)

const initialPendingCapacity = 16

// pendingCall is what a connection knows of a request in flight. It holds no pointer into the caller's operation, so
// that the reading goroutine does not pull the operation's cache lines to its own core.
type pendingCall struct {
	// id is 0 in a free slot.
	id uint64
	// events is nil once the call has been cancelled.
	events        chan<- callEvent
	callerContext context.Context
	startTick     uint64
	// startTime is relative to clockOrigin.
	startTime time.Duration
	// timeout is that of the whole operation, or 0 for a locate or routing request.
	timeout          time.Duration
	delayed, isLarge bool
	// hasPermit is true while the call counts against the connection's window.
	hasPermit bool
}

// pendingTable assigns request IDs and holds the call with ID i at index i modulo its power-of-two capacity. It skips
// the IDs of occupied slots, so a lookup needs neither hashing nor probing.
type pendingTable struct {
	slots  []pendingCall
	count  int
	lastID uint64
}

func (t *pendingTable) getSlot(requestID uint64) *pendingCall {
	return &t.slots[requestID&uint64(len(t.slots)-1)]
}

// addCall stores added under a new ID, which it returns.
func (t *pendingTable) addCall(added pendingCall) uint64 {
	if 2*t.count >= len(t.slots) {
		previous := t.slots
		t.slots = make([]pendingCall, max(2*len(previous), initialPendingCapacity))
		for _, moved := range previous {
			if moved.id != 0 {
				*t.getSlot(moved.id) = moved
			}
		}
	}
	for t.lastID++; t.getSlot(t.lastID).id != 0; t.lastID++ {
	}
	added.id = t.lastID
	*t.getSlot(added.id) = added
	t.count++
	return added.id
}

// findCall returns nil if there is no call with requestID.
func (t *pendingTable) findCall(requestID uint64) *pendingCall {
	if requestID == 0 || t.count == 0 || t.getSlot(requestID).id != requestID {
		return nil
	}
	return t.getSlot(requestID)
}

func (t *pendingTable) removeCall(call *pendingCall) {
	*call = pendingCall{}
	t.count--
}
