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

// routingState keeps one request open at the relay, which answers it with the next change.
type routingState struct {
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

func (a *Agent) isRoutingBehind() bool {
	table := a.routing.table
	return a.routing.targetVersion != 0 && !table.IsNewerThan(a.routing.targetGeneration, a.routing.targetVersion-1)
}

func (a *Agent) assignRelay(assignment *wire.Assignment) {
	state := &a.routing
	if assignment.RelayId == 0 {
		return
	}
	if generation := uint64(a.managers.generation); !a.isRoutingBehind() || generation != state.targetGeneration {
		state.targetTime = a.now
		state.retryAt = a.now + routingRetryInterval
		state.targetGeneration = generation
		state.targetVersion = assignment.RoutingVersion
	}
	if state.relay != id.Node(assignment.RelayId) {
		state.relay = id.Node(assignment.RelayId)
		state.subscribed = false
	}
	a.host.SetNodeAddress(state.relay, assignment.RelayAddress)
	if !state.subscribed {
		a.requestRouting()
	}
}

func (a *Agent) retryRouting() {
	a.routing.sentBytes = 0
	a.serveSubscribers()
	if a.routing.relay != 0 && (!a.routing.subscribed || a.isRoutingBehind() && a.now >= a.routing.retryAt) {
		a.requestRouting()
	}
}

func (a *Agent) requestRouting() {
	state := &a.routing
	state.subscribed = true
	state.retryAt = a.now + routingRetryInterval
	message := &wire.ControlMessage{
		RoutingRequest: &wire.RoutingRequest{Generation: state.table.GetGeneration(), Version: state.table.GetVersion()},
	}
	if state.relay == a.node || a.isRoutingBehind() && a.now >= state.targetTime+relayTimeout {
		a.sendToLeader(message)
	} else if state.relay != 0 {
		a.sendToNode(state.relay, message)
	}
}

func (a *Agent) applyRouting(update *wire.RoutingUpdate) {
	table := a.routing.table
	generation := table.GetGeneration()
	version := table.GetVersion()
	// A gap is the answer to a request of the node's previous process.
	if err := table.Apply(update); err != nil && !errors.Is(err, routing.ErrGap) {
		a.logger.Warn("routing update ignored", "error", err)
	}
	if !table.IsNewerThan(generation, version) {
		return
	}
	for _, node := range update.Nodes {
		a.host.SetNodeAddress(id.Node(node.Id), node.Address)
	}
	if len(update.Nodes) > 0 || len(update.RemovedNodes) > 0 {
		a.chooseWatchers()
	}
	a.serveSubscribers()
	a.requestRouting()
	a.advancePeerCheck()
}

func (a *Agent) chooseWatchers() {
	nodes := a.routing.table.ListNodes()
	candidates := make([]liveness.Candidate, 0, len(nodes))
	for _, node := range nodes {
		candidates = append(candidates, liveness.Candidate{ID: id.Node(node.Id), Zone: node.Zone, Rack: node.Rack, IsDead: !node.Alive})
	}
	a.watcher.SetCandidates(a.now, candidates)
}

func (a *Agent) serveSubscribers() {
	state := &a.routing
	table := a.routing.table
	if state.sentBytes >= maxRelayBytes || !state.subscribers.HasStale(table.GetGeneration(), table.GetVersion()) {
		return
	}
	state.subscribers.Serve(table.GetGeneration(), table.GetVersion(), table.MakeUpdate, func(node id.Node, update *wire.RoutingUpdate) bool {
		a.sendToNode(node, &wire.ControlMessage{RoutingUpdate: update})
		state.sentBytes += update.SizeVT()
		return state.sentBytes < maxRelayBytes
	})
}
