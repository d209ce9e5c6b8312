package nodeserver

import (
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/aio"
)

// The processor continues a sequential read by itself after maxPrefetchedBufferBytes.
const maxPrefetchedBufferBytes = 1024

// diskReader performs the loads of requests from the event loop, without a goroutine. A load alternates between a step
// and the direct reads that the step names. Whatever cannot be done that way, the I/O pool finishes.
type diskReader struct {
	node  *node
	queue *aio.Queue

	mutex       sync.Mutex
	unsubmitted []*aio.Request
	// spare is the memory of an earlier unsubmitted.
	spare []*aio.Request
	// finished belongs to reapReads.
	finished []*aio.Request
}

// steppedLoad is a load that the diskReader has taken.
type steppedLoad struct {
	shardLoad
	stepper  partition.SteppedLoad
	pending  []partition.DiskRead
	requests []aio.Request
	// runningCount is the number of requests that have not returned.
	runningCount atomic.Int32
	// finishEvent is the method finishLoad.
	finishEvent shardEvent
}

var steppedLoadPool sync.Pool

// attachDiskReader leaves all loads to the I/O pool if the system has no AIO.
func (n *node) attachDiskReader() error {
	queue, err := aio.Open()
	if err != nil {
		n.logger.Warn("asynchronous I/O is not available, so reads from the disk cost more CPU time", "error", err)
		return nil
	}
	reader := &diskReader{node: n, queue: queue}
	n.diskReader = reader
	return n.loop.attachDiskReader(queue.GetEventDescriptor(), reader.submitReads, reader.reapReads)
}

// startLoad returns false if load is one for the I/O pool. d may be nil.
func (d *diskReader) startLoad(load shardLoad) bool {
	stepper, isStepped := load.Load.(partition.SteppedLoad)
	if d == nil || !isStepped {
		return false
	}
	started, _ := steppedLoadPool.Get().(*steppedLoad)
	if started == nil {
		started = &steppedLoad{}
		started.finishEvent = started.finishLoad
	}
	started.shardLoad, started.stepper = load, stepper
	d.advanceLoad(started)
	return true
}

func (d *diskReader) advanceLoad(load *steppedLoad) {
	load.pending = load.pending[:0]
	step := load.stepper.Advance(&load.pending)
	if step == partition.StepDone {
		d.node.postToShards(1<<load.runner.index, load.finishEvent)
		return
	}
	load.requests = load.requests[:0]
	for index := 0; step == partition.StepPending && index < len(load.pending); index++ {
		if transfer, isPossible := load.pending[index].BeginTransfer(); isPossible {
			load.pending[len(load.requests)] = load.pending[index]
			load.requests = append(load.requests, aio.Request{Descriptor: transfer.Descriptor, Offset: transfer.Offset, Buffer: transfer.Buffer, Owner: load})
		}
	}
	if len(load.requests) == 0 {
		d.node.foregroundLoads.addLoad(load.shardLoad)
		load.releaseLoad()
		return
	}
	load.runningCount.Store(int32(len(load.requests)))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range load.requests {
		d.unsubmitted = append(d.unsubmitted, &load.requests[index])
	}
}

func (l *steppedLoad) finishLoad(*shardRunner) {
	finished := l.Load
	l.releaseLoad()
	finished.Finish()
}

func (l *steppedLoad) releaseLoad() {
	l.shardLoad, l.stepper = shardLoad{}, nil
	clear(l.pending)
	clear(l.requests)
	steppedLoadPool.Put(l)
}

func (d *diskReader) submitReads() {
	for {
		d.mutex.Lock()
		requests := d.unsubmitted
		if len(requests) == 0 {
			d.mutex.Unlock()
			return
		}
		d.unsubmitted, d.spare = d.spare, nil
		d.mutex.Unlock()
		refused := d.queue.SubmitReads(requests, nil)
		d.mutex.Lock()
		d.spare = requests[:0]
		d.mutex.Unlock()
		d.finishRequests(refused)
	}
}

func (d *diskReader) reapReads() {
	d.finished = d.queue.ReapReads(d.finished[:0])
	d.finishRequests(d.finished)
	d.submitReads()
}

func (d *diskReader) finishRequests(requests []*aio.Request) {
	for index, request := range requests {
		// The device has written the buffers past the processor's cache.
		if index+1 < len(requests) {
			next := requests[index+1]
			cpucache.PrefetchValue(next.Owner.(*steppedLoad))
			cpucache.PrefetchBytes(next.Buffer, maxPrefetchedBufferBytes)
		}
		load := request.Owner.(*steppedLoad)
		if load.runningCount.Add(-1) > 0 {
			continue
		}
		for index := range load.requests {
			load.pending[index].FinishTransfer(load.requests[index].ByteCount)
		}
		d.advanceLoad(load)
	}
}
