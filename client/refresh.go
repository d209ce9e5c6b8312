package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The client fetches routing only on demand, so an idle one causes no load.
const (
	// The pause after a refresh starts at minRefreshPause and doubles while refreshes fail.
	minRefreshPause = 20 * time.Millisecond
	maxRefreshPause = 400 * time.Millisecond
	// backgroundRefreshInterval bounds the rate of refreshes for which no operation waits.
	backgroundRefreshInterval = 100 * time.Millisecond
	// maxSearchRefreshInterval bounds the interval of a search's refreshes, which grows with the age of the search.
	maxSearchRefreshInterval = time.Second
	// firstHedgeDelay is the time before a refresh also asks a second node. It doubles for each further node.
	firstHedgeDelay = retry.SilenceTimeout
	// downloadHedgeDelay separates two requests for the whole table, which has 1 MB at 100,000 partitions. When many
	// clients start together, the downloads are slow because of each other. Only the dials are hedged sooner.
	downloadHedgeDelay = 3 * time.Second
	// refreshDelayPerPartition raises backgroundRefreshInterval and firstHedgeDelay in a large cluster, where an
	// update can be as large as the whole table.
	refreshDelayPerPartition = 10 * time.Microsecond
	maxRefreshDelay          = 2 * time.Second
	refreshTimeout           = 10 * time.Second
	// maxRefreshSources bounds the nodes that one refresh asks.
	maxRefreshSources = 16
)

// refreshRound is one routing fetch that any number of operations share. err is set before done is closed.
type refreshRound struct {
	done chan struct{}
	err  error
}

type refreshState struct {
	running bool
	// next is the round that has been requested and has not started.
	next      *refreshRound
	startTime time.Time
}

// requestRefreshLocked returns a round that starts after the call.
func (c *cluster) requestRefreshLocked() *refreshRound {
	if c.refresh.next != nil {
		return c.refresh.next
	}
	round := &refreshRound{done: make(chan struct{})}
	c.refresh.running = c.refresh.running || c.startGoroutineLocked(c.runRefreshes)
	if c.refresh.running {
		c.refresh.next = round
	} else {
		round.err = errClosed
		close(round.done)
	}
	return round
}

func (c *cluster) scaleDelayLocked(minDelay time.Duration) time.Duration {
	return min(max(minDelay, time.Duration(c.router.GetTable().CountPartitions())*refreshDelayPerPartition), maxRefreshDelay)
}

func (c *cluster) suggestRefreshLocked() {
	if time.Since(c.refresh.startTime) >= c.scaleDelayLocked(backgroundRefreshInterval) {
		c.requestRefreshLocked()
	}
}

// discoverNodes fetches the routing table in the background if the client knows only its endpoints, which may all refuse
// a call that another node would serve.
func (c *cluster) discoverNodes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.router.GetTable().GetVersion() == 0 {
		c.suggestRefreshLocked()
	}
}

// refreshRouting waits for one round.
func (c *cluster) refreshRouting(ctx context.Context) error {
	c.mutex.Lock()
	round := c.requestRefreshLocked()
	c.mutex.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return fmt.Errorf("no node at %v has returned the routing table: %w", c.endpoints, ctx.Err())
	}
}

func (c *cluster) runRefreshes() {
	failureCount := 0
	for {
		c.mutex.Lock()
		round := c.refresh.next
		if round == nil {
			c.refresh.running = false
			c.mutex.Unlock()
			return
		}
		c.refresh = refreshState{running: true, startTime: time.Now()}
		c.mutex.Unlock()

		round.err = c.fetchRouting()
		if round.err != nil {
			failureCount++
		} else {
			failureCount = 0
		}
		close(round.done)
		wait.Sleep(c.lifetime, retry.ComputeBackoff(failureCount+1, minRefreshPause, maxRefreshPause, random))
	}
}

// fetchRouting asks one node, and a further one after each failure or hedge delay, until one answers. The error wraps
// transport.ErrRefused only if a node refused the handshake and none accepted it.
func (c *cluster) fetchRouting() error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(c.lifetime, refreshTimeout)
	defer cancel()
	sources := c.listRoutingSources()
	sources = sources[:min(len(sources), maxRefreshSources)]
	results := make(chan error, len(sources))
	downloadPermit := make(chan struct{}, 1)
	var lastError, refusal error
	c.mutex.Lock()
	hedgeDelay := c.scaleDelayLocked(firstHedgeDelay)
	c.mutex.Unlock()
	for startedCount, finishedCount := 0, 0; finishedCount < len(sources); {
		var hedge <-chan time.Time
		if startedCount < len(sources) {
			source := sources[startedCount]
			requests.Go(func() { results <- c.fetchRoutingFrom(ctx, source, downloadPermit) })
			startedCount++
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
			hedgeDelay *= 2
		case err := <-results:
			finishedCount++
			if err == nil {
				return nil
			} else if errors.Is(err, transport.ErrRefused) {
				refusal = err
			} else {
				lastError = err
			}
		}
	}
	// A refusal counts only from an endpoint's cluster: after one has been joined, an unreachable node may return.
	if refusal != nil && (lastError == nil || c.clusterID.Load() == 0) {
		return refusal
	}
	return lastError
}

// fetchRoutingFrom holds downloadPermit during a request for the whole table, until it ends or downloadHedgeDelay ends.
func (c *cluster) fetchRoutingFrom(ctx context.Context, source *peer, downloadPermit chan struct{}) error {
	connected, err := c.connectPeer(ctx, source)
	if err != nil {
		return err
	}
	if c.makeRoutingRequest().Version == 0 {
		select {
		case downloadPermit <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		releasePermit := sync.OnceFunc(func() { <-downloadPermit })
		defer releasePermit()
		defer time.AfterFunc(downloadHedgeDelay, releasePermit).Stop()
	}
	request := c.makeRoutingRequest()
	response, err := connected.exchangeRequest(ctx, &wire.Request{Routing: request})
	switch {
	case err != nil:
		return fmt.Errorf("fetch routing from %s: %w", source.address, err)
	case response.Code != wire.Code_CODE_OK:
		return describeResponse(source, response)
	case request.Version == 0 && response.Routing.GetVersion() == 0:
		return fmt.Errorf("node %s has not received routing from the manager", source.address)
	}
	return c.applyRouting(response.Routing)
}

func (c *cluster) makeRoutingRequest() *wire.RoutingRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.replacement.isDue {
		return &wire.RoutingRequest{}
	}
	return &wire.RoutingRequest{Generation: c.router.GetTable().GetGeneration(), Version: c.router.GetTable().GetVersion()}
}

// describeResponse returns the error text of a response that is not final.
func describeResponse(source *peer, response *wire.Response) error {
	if response.Message == "" {
		return fmt.Errorf("node %s answered %v", source.address, response.Code)
	}
	return fmt.Errorf("node %s answered %v: %s", source.address, response.Code, response.Message)
}
