package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

// After a failed dial, operations for that node fail locally for a delay that doubles between these bounds.
const (
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
)

var errClosed = errors.New("client is closed")

// random is goroutine-safe, because its source is.
var random = rand.New(globalSource{})

type globalSource struct{}

func (globalSource) Uint64() uint64 { return rand.Uint64() }

// peer is the address of a node. It has at most one connection.
type peer struct {
	address    string
	connection atomic.Pointer[connection]
	// searchPermits has an element for each search that polls because of this node.
	searchPermits chan struct{}

	// cluster.mutex guards these fields. dial is the latest one, or nil.
	dial         *dial
	failureCount int
	redialTime   time.Time
	// closedConnection is the latest one that has closed, or nil.
	closedConnection *connection
}

// dial is one attempt to connect. connection and err are set before done is closed.
type dial struct {
	// suspectTime is when operations that wait for the dial start to look for another primary.
	suspectTime time.Time
	done        chan struct{}
	connection  *connection
	err         error
}

func (c *cluster) getPeerLocked(address string) *peer {
	if c.peers[address] == nil {
		c.peers[address] = &peer{address: address, searchPermits: make(chan struct{}, retry.MaxPollingSearches)}
	}
	return c.peers[address]
}

// startDial returns the dial that is in progress, connected or has just failed, or else starts one.
func (c *cluster) startDial(target *peer) *dial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target.dial != nil && (target.dial.err == nil || time.Now().Before(target.redialTime)) {
		return target.dial
	}
	started := &dial{done: make(chan struct{})}
	if target.failureCount == 0 {
		started.suspectTime = time.Now().Add(retry.SilenceTimeout)
	}
	target.dial = started
	if !c.startGoroutineLocked(func() { c.runConnection(target, started) }) {
		started.err = errClosed
		close(started.done)
	}
	return started
}

func (c *cluster) connectPeer(ctx context.Context, target *peer) (*connection, error) {
	started := c.startDial(target)
	select {
	case <-started.done:
		return started.connection, started.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runConnection dials target, and then reads responses until the connection closes.
func (c *cluster) runConnection(target *peer, started *dial) {
	conn, err := transport.Dial(c.lifetime, target.address, c.transport)
	if clusterID := c.clusterID.Load(); err == nil && clusterID != 0 && conn.GetRemoteHello().ClusterId == 0 {
		// The node could join another cluster while the connection lasts.
		conn.Close()
		err = fmt.Errorf("the node at %s has not joined cluster %016x", target.address, clusterID)
	}
	c.mutex.Lock()
	started.err = err
	if err != nil {
		target.failureCount++
		target.redialTime = time.Now().Add(retry.ComputeBackoff(target.failureCount, minRedialDelay, maxRedialDelay, random))
	} else {
		target.failureCount = 0
		started.connection = newConnection(conn, target.closedConnection)
		target.connection.Store(started.connection)
		c.clusterID.CompareAndSwap(0, conn.GetRemoteHello().ClusterId)
	}
	c.mutex.Unlock()
	close(started.done)
	if err != nil {
		return
	}

	defer context.AfterFunc(c.lifetime, conn.Close)()
	_ = conn.ReadFrames(started.connection.deliverResponses) // The failed calls read the reason from conn.Err.
	c.mutex.Lock()
	target.dial, target.closedConnection = nil, started.connection
	target.connection.Store(nil)
	c.mutex.Unlock()
	started.connection.failPendingCalls()
}

// listServers returns the peers for a request that any node can serve, in random order within three groups: those with
// a responsive connection, the other endpoints, and the other live nodes.
func (c *cluster) listServers() []*peer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var groups [3][]*peer
	for _, endpoint := range c.endpoints {
		c.getPeerLocked(endpoint)
	}
	alive := map[*peer]bool{}
	for _, node := range c.router.GetTable().ListNodes() {
		alive[c.getPeerLocked(node.Address)] = node.Alive
	}
	for _, candidate := range c.peers {
		if connected := candidate.connection.Load(); connected != nil && !connected.isUnresponsive() {
			groups[0] = append(groups[0], candidate)
		} else if connected == nil && slices.Contains(c.endpoints, candidate.address) {
			groups[1] = append(groups[1], candidate)
		} else if alive[candidate] || connected != nil {
			groups[2] = append(groups[2], candidate)
		}
	}
	for _, group := range groups {
		rand.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	}
	return slices.Concat(groups[:]...)
}
