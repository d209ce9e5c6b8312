package transport

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// maxDialsPerAddress bounds the concurrent calls of Dial for one address in this process. Without a bound, thousands of
// clients that start together delay each other's dials beyond the timeouts, and their retries sustain that overload.
const maxDialsPerAddress = 32

// dialQueue admits the dials of one address in arrival order.
type dialQueue struct {
	slots *semaphore.Weighted
	// userCount is the number of dials that hold a slot or wait for one.
	userCount int
}

var dialQueues = struct {
	mutex     sync.Mutex
	byAddress map[string]*dialQueue
}{byAddress: map[string]*dialQueue{}}

// runWithDialSlot runs dial once address has a free slot, or returns the error of ctx.
func runWithDialSlot(ctx context.Context, address string, dial func() (*Conn, error)) (*Conn, error) {
	slots := changeDialCount(address, 1)
	defer changeDialCount(address, -1)
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	return dial()
}

// changeDialCount adds delta to the users of the queue of address, and returns its slots. An unused queue is deleted.
func changeDialCount(address string, delta int) *semaphore.Weighted {
	dialQueues.mutex.Lock()
	defer dialQueues.mutex.Unlock()
	queue := dialQueues.byAddress[address]
	if queue == nil {
		queue = &dialQueue{slots: semaphore.NewWeighted(maxDialsPerAddress)}
		dialQueues.byAddress[address] = queue
	}
	queue.userCount += delta
	if queue.userCount == 0 {
		delete(dialQueues.byAddress, address)
	}
	return queue.slots
}
