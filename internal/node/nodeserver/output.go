package nodeserver

import (
	"slices"
	"sync"
	"time"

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
	peers            peerOutput
	replicaResponses []*wire.ReplicaResponse
	loads            []shardLoad
	startedPrimaries []startedPrimary
	responseCount    int64
	// responseTime is the time of a recent response.
	responseTime time.Duration
	// hasEarlierDeadline is true if a shard's next tick has moved forward.
	hasEarlierDeadline bool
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

// findConn returns nil unless flushers has the connection of a client at index.
func (o *output) findConn(index int) (conn *transport.Conn) {
	if index < len(o.flushers) {
		conn, _ = o.flushers[index].(*transport.Conn)
	}
	return conn
}

func (o *output) flushAndRelease() {
	o.flushMessages()
	outputPool.Put(o)
}

func (o *output) flushMessages() {
	n := o.node
	for _, started := range o.startedPrimaries {
		n.loop.shares.registerTable(started.configuration.Table)
		n.logPrimaryStart(started)
	}
	if o.peers.isPending() {
		n.loop.deferOutput(&o.peers)
		o.peers.flushToNetwork(n)
	}
	if len(o.loads) > 0 {
		n.startLoads(o.loads)
		n.loop.submitReads()
	}
	for index, target := range o.flushers {
		// A write takes long enough for the cache misses of the next ones.
		if conn := o.findConn(index + 2); conn != nil {
			conn.Prefetch()
		}
		if conn := o.findConn(index + 1); conn != nil {
			conn.PrefetchSocket()
		}
		target.Flush()
	}
	if len(o.replicaResponses) > 0 {
		n.logReadiness(o.replicaResponses)
		n.core.SendResponses(o.replicaResponses)
	}
	if o.hasEarlierDeadline {
		n.loop.reviewDeadline()
	}
	clear(o.flushers)
	clear(o.loads)
	*o = output{node: n, flushers: o.flushers[:0], peers: o.peers, loads: o.loads[:0]}
}

// peerOutput is the output whose cost does not depend on the number of requests that share it.
type peerOutput struct {
	links         []*transport.Link
	wakesSyncLoop bool
}

func (p *peerOutput) isPending() bool { return p.wakesSyncLoop || len(p.links) > 0 }

// moveFrom leaves other empty.
func (p *peerOutput) moveFrom(other *peerOutput) {
	for _, link := range other.links {
		p.links = appendUnique(p.links, link)
	}
	p.wakesSyncLoop = p.wakesSyncLoop || other.wakesSyncLoop
	*other = peerOutput{links: other.links[:0]}
}

func (p *peerOutput) flushToNetwork(n *node) {
	// A follower's sync ends later than this node's, so its entries leave first.
	for _, link := range p.links {
		link.Flush()
	}
	if p.wakesSyncLoop {
		n.syncSignal.Notify()
	}
	*p = peerOutput{links: p.links[:0]}
}
