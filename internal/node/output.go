package node

import (
	"slices"
	"sync"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// flusher is a connection or a link with queued frames.
type flusher interface{ Flush() }

// output collects the system calls and wake-ups that one goroutine causes under shard locks, so that it makes each
// once, and without a lock.
type output struct {
	node          *node
	flushers      []flusher
	reports       []*wire.Report
	responseCount int64
	wakesSyncLoop bool
}

var outputPool = sync.Pool{New: func() any { return &output{} }}

func acquireOutput(n *node) *output {
	out := outputPool.Get().(*output)
	out.node = n
	return out
}

// maxDuplicateSearch bounds the search of addFlusher. A repeated Flush costs only a mutex.
const maxDuplicateSearch = 16

func (o *output) addFlusher(target flusher) {
	if !slices.Contains(o.flushers[max(0, len(o.flushers)-maxDuplicateSearch):], target) {
		o.flushers = append(o.flushers, target)
	}
}

func (o *output) flushAndRelease() {
	o.flushMessages()
	outputPool.Put(o)
}

func (o *output) flushMessages() {
	n := o.node
	if o.responseCount > 0 {
		n.dispatcher.unansweredCount.Add(-o.responseCount)
	}
	if o.wakesSyncLoop {
		n.syncSignal.Notify()
	}
	for _, target := range o.flushers {
		target.Flush()
	}
	if len(o.reports) > 0 {
		n.control.SendReports(o.reports)
	}
	clear(o.flushers)
	*o = output{node: n, flushers: o.flushers[:0]}
}
