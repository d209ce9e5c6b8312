package nodeserver

import (
	"slices"
	"sync"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// flusher is a connection of a client or a worker with queued frames.
type flusher interface{ Flush() }

// output collects the system calls and wake-ups that one goroutine causes under shard locks, so that it makes each
// once, and without a lock.
type output struct {
	node             *node
	flushers         []flusher
	links            []*transport.Link
	replicaResponses []*wire.ReplicaResponse
	loads            []shardLoad
	startedPrimaries []startedPrimary
	responseCount    int64
	wakesSyncLoop    bool
}

var outputPool = sync.Pool{New: func() any { return &output{} }}

func acquireOutput(n *node) *output {
	out := outputPool.Get().(*output)
	out.node = n
	return out
}

// maxDuplicateSearch bounds the search of appendUnique. A repeated Flush costs only a mutex.
const maxDuplicateSearch = 16

func appendUnique[T comparable](targets []T, target T) []T {
	if slices.Contains(targets[max(0, len(targets)-maxDuplicateSearch):], target) {
		return targets
	}
	return append(targets, target)
}

func (o *output) addFlusher(target flusher) { o.flushers = appendUnique(o.flushers, target) }

func (o *output) flushAndRelease() {
	o.flushMessages()
	outputPool.Put(o)
}

func (o *output) flushMessages() {
	n := o.node
	for _, started := range o.startedPrimaries {
		n.logPrimaryStart(started)
	}
	if o.responseCount > 0 {
		n.dispatcher.unansweredCount.Add(-o.responseCount)
	}
	if (o.wakesSyncLoop || len(o.links) > 0) && !n.batchLoop.DeferOutput(o.links, o.wakesSyncLoop) {
		n.flushPeerOutput(o.links, o.wakesSyncLoop)
	}
	n.startLoads(o.loads)
	for _, target := range o.flushers {
		target.Flush()
	}
	if len(o.replicaResponses) > 0 {
		n.core.SendResponses(o.replicaResponses)
	}
	clear(o.flushers)
	clear(o.loads)
	*o = output{node: n, flushers: o.flushers[:0], links: o.links[:0], loads: o.loads[:0]}
}

func (n *node) flushPeerOutput(links []*transport.Link, wakesSyncLoop bool) {
	// A follower's sync ends later than this node's, so its entries leave first.
	for _, link := range links {
		link.Flush()
	}
	if wakesSyncLoop {
		n.syncSignal.Notify()
	}
}
