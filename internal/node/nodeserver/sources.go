package nodeserver

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

// maxSourceBatch is the number of clients that a thread takes from a sourceQueue at once.
const maxSourceBatch = 8

// sourceQueue holds the sources of one group of the Poller that have input. It is goroutine-safe.
type sourceQueue struct {
	mutex           sync.Mutex
	urgent, clients fifo.Queue[queuedSource]
	// The lengths of the queues, which change under mutex.
	urgentCount, clientCount atomic.Int32
	_                        cpu.CacheLinePad
}

type queuedSource struct {
	source    *transport.Source
	queueTime time.Duration
}

func (q *sourceQueue) hasSources() bool { return q.urgentCount.Load()+q.clientCount.Load() > 0 }

func (q *sourceQueue) addSources(sources []*transport.Source, now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, source := range sources {
		if source.IsUrgent() {
			q.urgent.Push(queuedSource{source, now})
		} else {
			q.clients.Push(queuedSource{source, now})
		}
	}
	q.urgentCount.Store(int32(q.urgent.Len()))
	q.clientCount.Store(int32(q.clients.Len()))
}

// takeSources appends one urgent source, or a batch of clients, to batch, unless the queueTime of the first is after
// latestTime. An urgent source is taken alone, so that a handler that blocks delays no other peer.
func (q *sourceQueue) takeSources(
	batch []*transport.Source, isUrgent bool, latestTime time.Duration,
) (_ []*transport.Source, queueTime time.Duration) {
	queue, count, limit := &q.clients, &q.clientCount, maxSourceBatch
	if isUrgent {
		queue, count, limit = &q.urgent, &q.urgentCount, 1
	}
	if count.Load() == 0 {
		return batch, 0
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queue.Len() == 0 || queue.Peek().queueTime > latestTime {
		return batch, 0
	}
	queueTime = queue.Peek().queueTime
	for range min(queue.Len(), limit) {
		batch = append(batch, queue.Pop().source)
	}
	count.Store(int32(queue.Len()))
	return batch, queueTime
}

// queueSources adds each of sources to the queue of its group.
func (l *eventLoop) queueSources(sources []*transport.Source) {
	for len(sources) > 0 {
		group, count := sources[0].GetGroup(), 1
		for count < len(sources) && sources[count].GetGroup() == group {
			count++
		}
		l.groups[group].addSources(sources[:count], l.node.getMonotonicTime())
		sources = sources[count:]
	}
}
