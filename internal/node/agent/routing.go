package agent

import (
	"errors"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/cluster/routing/relay"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// routingRetryInterval allows for a relay that sends a full table to its whole rack.
	routingRetryInterval = 500 * time.Millisecond
	// relayTimeout behind the leader's version makes the node ask the leader itself.
	relayTimeout = 3400 * time.Millisecond
	// maxRelayBytes between two ticks keep a relay's peer heartbeats from queueing behind a large table for its whole rack.
	maxRelayBytes = 2 << 20
)

// routingFollower keeps one request open at the relay, which answers it with the next change.
type routingFollower struct {
	*controlChannel
	watcher *liveness.Watcher
	// onChange follows each update of table.
	onChange func()

	table       *routing.Table
	subscribers relay.Subscribers
	relay       id.Node
	subscribed  bool
	// sentBytes counts the updates that were relayed since the last Tick.
	sentBytes int
	// The target is a version that the leader announced at targetTime.
	targetGeneration, targetVersion uint64
	targetTime, retryAt             time.Duration
}

// GetRouting returns the routing table. Only HandleMessage with a RoutingUpdate changes it.
func (a *Agent) GetRouting() *routing.Table { return a.routing.table }

// HasRoutingOfLatestGeneration reports whether the node has a routing table, and knows of no later manager generation.
func (a *Agent) HasRoutingOfLatestGeneration() bool {
	return a.routing.table.GetVersion() != 0 && id.Generation(a.routing.table.GetGeneration()) >= a.identity.Generation
}

func (r *routingFollower) isRoutingBehind() bool {
	table := r.table
	return r.targetVersion != 0 && !table.IsNewerThan(r.targetGeneration, r.targetVersion-1)
}

func (r *routingFollower) assignRelay(assignment *wire.Assignment) {
	if assignment.RelayId == 0 {
		return
	}
	if generation := uint64(r.managers.generation); !r.isRoutingBehind() || generation != r.targetGeneration {
		r.targetTime = r.now
		r.retryAt = r.now + routingRetryInterval
		r.targetGeneration = generation
		r.targetVersion = assignment.RoutingVersion
	}
	if r.relay != id.Node(assignment.RelayId) {
		r.relay = id.Node(assignment.RelayId)
		r.subscribed = false
	}
	r.host.SetNodeAddress(r.relay, assignment.RelayAddress)
	if !r.subscribed {
		r.requestRouting()
	}
}

func (r *routingFollower) retryRouting() {
	r.sentBytes = 0
	r.serveSubscribers()
	if r.relay != 0 && (!r.subscribed || r.isRoutingBehind() && r.now >= r.retryAt) {
		r.requestRouting()
	}
}

func (r *routingFollower) requestRouting() {
	r.subscribed = true
	r.retryAt = r.now + routingRetryInterval
	message := &wire.ControlMessage{
		RoutingRequest: &wire.RoutingRequest{Generation: r.table.GetGeneration(), Version: r.table.GetVersion()},
	}
	if r.relay == r.node || r.isRoutingBehind() && r.now >= r.targetTime+relayTimeout {
		r.sendToLeader(message)
	} else if r.relay != 0 {
		r.sendToNode(r.relay, message)
	}
}

func (r *routingFollower) applyRouting(update *wire.RoutingUpdate) {
	table := r.table
	generation := table.GetGeneration()
	version := table.GetVersion()
	// A gap is the answer to r request of the node's previous process.
	if err := table.Apply(update); err != nil && !errors.Is(err, routing.ErrGap) {
		r.logger.Warn("routing update ignored", "error", err)
	}
	if !table.IsNewerThan(generation, version) {
		return
	}
	for _, node := range update.Nodes {
		r.host.SetNodeAddress(id.Node(node.Id), node.Address)
	}
	if len(update.Nodes) > 0 || len(update.RemovedNodes) > 0 {
		r.chooseWatchers()
	}
	r.serveSubscribers()
	r.requestRouting()
	r.onChange()
}

func (r *routingFollower) chooseWatchers() {
	nodes := r.table.ListNodes()
	candidates := make([]liveness.Candidate, 0, len(nodes))
	for _, node := range nodes {
		candidates = append(candidates, liveness.Candidate{ID: id.Node(node.Id), Zone: node.Zone, Rack: node.Rack, IsDead: !node.Alive})
	}
	r.watcher.SetCandidates(r.now, candidates)
}

func (r *routingFollower) serveSubscribers() {
	table := r.table
	if r.sentBytes >= maxRelayBytes || !r.subscribers.HasStale(table.GetGeneration(), table.GetVersion()) {
		return
	}
	r.subscribers.Serve(table.GetGeneration(), table.GetVersion(), table.MakeUpdate, func(node id.Node, update *wire.RoutingUpdate) bool {
		r.sendToNode(node, &wire.ControlMessage{RoutingUpdate: update})
		r.sentBytes += update.SizeVT()
		return r.sentBytes < maxRelayBytes
	})
}
