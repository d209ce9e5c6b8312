package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A cluster that was restored from older disks has lower routing versions and configuration numbers than a running
// client, which would ignore all its updates and hints. A client that keeps finding no primary therefore replaces its
// routing with any node's. That is harmless during an ordinary outage, since routing is a hint.
const (
	// minReplacementInterval exceeds a failover. With replacementIntervalPerPartition, the downloads of one client stay
	// near 30 KB/s.
	minReplacementInterval          = 2 * time.Second
	replacementIntervalPerPartition = 300 * time.Microsecond
	// stallGap without a failing operation ends a stall.
	stallGap = time.Second
)

type replacementState struct {
	isDue bool
	// stallStart and stallEnd span operations that found no primary, of which each may have a short timeout.
	stallStart, stallEnd time.Time
}

// suggestReplacementLocked notes that an operation has found no primary since startTime.
func (c *cluster) suggestReplacementLocked(startTime time.Time) {
	state := &c.replacement
	now := time.Now()
	if startTime.Sub(state.stallEnd) > stallGap {
		state.stallStart = startTime
	}
	state.stallEnd = now
	interval := max(minReplacementInterval, time.Duration(c.router.GetTable().CountPartitions())*replacementIntervalPerPartition)
	if now.Sub(state.stallStart) >= interval {
		state.stallStart = now
		state.isDue = true
		c.requestRefreshLocked()
	}
}

// listRoutingSources is listServers, except before a replacement. All nodes to which the client is connected may be cut off from the
// manager, and their routing may name only replicas that are gone.
func (c *cluster) listRoutingSources() []*peer {
	servers := c.listServers()
	responsiveCount := slices.IndexFunc(servers, func(server *peer) bool {
		connected := server.connection.Load()
		return connected == nil || connected.isUnresponsive()
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.replacement.isDue || responsiveCount <= 0 {
		return servers
	}
	others := servers[responsiveCount:]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	// The responsive ones follow the first two, so that a network partition delays the refresh by two hedges at most.
	firstCount := min(len(others), 2)
	return slices.Concat(others[:firstCount], servers[:responsiveCount], others[firstCount:])
}

// maybeDiscardRoutingLocked lets a full update replace the routing and the hints, whatever its version.
func (c *cluster) maybeDiscardRoutingLocked(update *wire.RoutingUpdate) {
	if c.replacement.isDue && update.GetBaseVersion() == 0 && update.GetVersion() != 0 {
		c.replacement.isDue = false
		c.router = retry.NewRouter()
	}
}
