package node

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/dilworth-freight/keelson/internal/replica"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The alternatives that journal/reads-without-leases.md and journal/request-dispatch.md compare. All are off by default.
var (
	experimentLease, _      = time.ParseDuration(os.Getenv("EXPERIMENT_LEASE"))
	experimentShardCount, _ = strconv.Atoi(os.Getenv("EXPERIMENT_SHARDS"))
	experimentEventLoops    = os.Getenv("EXPERIMENT_EVENT_LOOPS") != ""
)

func (r *shardRunner) post(event func()) { r.events <- event }

// runEventLoop runs all requests, messages and syncs of the shard on one goroutine, and flushes once per batch.
func (r *shardRunner) runEventLoop() {
	for event := range r.events {
		runtime.Gosched()
		r.run(func() {
			event()
			for range min(len(r.events), 256) {
				(<-r.events)()
			}
		})
	}
}

func (r *shardRunner) handleMessages(peer replica.Peer, messages []*wire.PeerMessage) {
	for _, message := range messages {
		r.shard.HandleMessage(peer, message)
	}
}

func (c *clientConnection) postRequests(requests []queuedRequest) {
	var byShard [maxShardCount][]queuedRequest
	for _, queued := range requests {
		index := c.node.findShard(queued.request.Partition).index
		byShard[index] = append(byShard[index], queued)
	}
	for index, runner := range c.node.shards {
		if batch := byShard[index]; len(batch) > 0 {
			runner.post(func() {
				for _, queued := range batch {
					c.executeRequest(runner, queued)
				}
			})
		}
	}
}
