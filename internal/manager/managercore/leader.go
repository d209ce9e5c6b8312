package managercore

import (
	"maps"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/cluster/routing/relay"
	"github.com/dilworth-freight/keelson/internal/manager/leader"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// Every node receives every routing update, so the interval after one grows with its size and their number. No
	// failover waits for routing.
	routingIntervalPerNode = 100 * time.Microsecond
	routingIntervalPerByte = 10 * time.Nanosecond
	maxRoutingInterval     = 2 * time.Second
	// With many reconfigurations in flight, the Leader runs less often, so that its Raft commands and replica commands form batches.
	flushIntervalPerAttempt = 5 * time.Microsecond
	maxFlushInterval        = 50 * time.Millisecond
	// announceInterval applies to dead nodes. One whose configured members are all gone learns the leader from it.
	announceInterval = 2 * time.Second
	// registrationDelay is the time in which every reachable node registers with a rebuilt manager. It exceeds the time
	// for which a node waits for a silent leader, plus one search.
	registrationDelay = 2 * time.Second
)

// leadership is the state of one term as the leader.
type leadership struct {
	number      uint64
	startTime   time.Duration
	leader      *leader.Leader
	subscribers relay.Subscribers
	flushAt     time.Duration
	routingAt   time.Duration
	// publishedVersion is the routing version that was released at publishTime.
	publishedVersion uint64
	publishTime      time.Duration
	announceAt       time.Duration
	// rackVersion is the version of the node list from which the detector has its racks.
	rackVersion uint64
	// relays maps each rack to its relay. lostRelayRacks lists the racks that must be told of a new one.
	relays         map[string]id.Node
	lostRelayRacks []string
	// proxies holds the routes of the incarnations whose messages a follower forwards.
	proxies map[uint64]proxyRoute
	// paddedUntil holds the time until which the next direct heartbeat response to a node is padded.
	paddedUntil map[id.Node]time.Duration
	// hasProposedVersion is true once the term has proposed the finalization of an upgrade.
	hasProposedVersion bool
	// A finalization token is the member's time at its status plus tokenOffset, which is random, or 0 before the first one.
	tokenOffset uint64
}

func (m *Member) startLeading(number uint64) {
	m.hasNewInput = true
	m.term = &leadership{number: number, startTime: m.now, relays: map[string]id.Node{}, announceAt: m.now + announceInterval}
	m.term.proxies = map[uint64]proxyRoute{}
	m.term.paddedUntil = map[id.Node]time.Duration{}
	options := m.config.Options
	options.ClusterVersion = m.consensus.GetClusterVersion()
	m.term.leader = leader.NewLeader(m.now, m.state, options, leaderOutput{m}, m.config.Random)
	nodes := m.getNodes().sorted
	m.detector.StartLeading(m.now, func(yield func(id.Node, bool) bool) {
		for _, node := range nodes {
			if !yield(id.Node(node.Id), node.Alive) {
				return
			}
		}
	})
	m.assignRacks()
	for _, node := range nodes {
		m.announceLeader(node)
	}
}

func (m *Member) assignRacks() {
	nodes := m.getNodes()
	m.term.rackVersion = nodes.version
	m.detector.SetRacks(m.now, func(yield func(id.Node, string) bool) {
		for _, node := range nodes.sorted {
			if !yield(id.Node(node.Id), formatRack(node)) {
				return
			}
		}
	})
}

func (m *Member) stopLeading() {
	term := m.term
	m.term = nil
	m.detector.StopLeading()
	term.leader.Stop()
}

func (m *Member) announceLeader(node *wire.NodeRoute) {
	assignment := &wire.Assignment{ManagerAddresses: m.consensus.ListAddresses(), HeartbeatRequested: true}
	m.sendToNode(id.Node(node.Id), &wire.ControlMessage{Assignment: assignment})
}

func (m *Member) flushLeader() time.Duration {
	term := m.term
	if term == nil {
		return math.MaxInt64
	}
	if m.now < term.flushAt {
		return term.flushAt
	}
	term.leader.RaiseClusterVersion(m.consensus.GetClusterVersion())
	deadline := term.leader.Flush(m.now)
	if deadline > m.now {
		term.flushAt = m.now + min(time.Duration(term.leader.CountAttempts())*flushIntervalPerAttempt, maxFlushInterval)
	}
	if term.rackVersion != m.state.GetNodeVersion() {
		m.assignRacks()
	}
	m.replaceLostRelays(term)
	if m.now >= term.announceAt {
		term.announceAt = m.now + announceInterval
		term.leader.SetMemberCertificates(m.consensus.ListCertificates())
		maps.DeleteFunc(term.proxies, func(_ uint64, route proxyRoute) bool { return m.now >= route.until })
		maps.DeleteFunc(term.paddedUntil, func(_ id.Node, until time.Duration) bool { return m.now >= until })
		for _, node := range m.getNodes().sorted {
			if !m.detector.IsAlive(id.Node(node.Id)) || m.detector.IsIsolated(m.now) {
				m.announceLeader(node)
			}
		}
	}
	return min(deadline, m.publishRouting(term))
}

// publishRouting returns the time at which it can send an update that it holds back. Requests behind the published
// version, such as those of starting nodes, are not held back.
func (m *Member) publishRouting(term *leadership) time.Duration {
	generation := m.consensus.GetGroup().Generation
	version := m.state.GetRoutingVersion()
	isDue := m.now >= term.routingAt && version != term.publishedVersion
	largestSize := 0
	if isDue {
		term.publishedVersion = version
		term.publishTime = m.now
	}
	if term.subscribers.HasStale(generation, term.publishedVersion) {
		term.subscribers.Serve(generation, term.publishedVersion,
			func(generation, version uint64) *wire.RoutingUpdate {
				update := m.state.MakeRoutingUpdate(id.Generation(generation), version)
				largestSize = max(largestSize, update.SizeVT())
				return update
			},
			func(node id.Node, update *wire.RoutingUpdate) bool {
				m.sendToNode(node, &wire.ControlMessage{RoutingUpdate: update})
				return true
			})
	}
	if isDue || largestSize > 0 {
		perNode := routingIntervalPerNode + time.Duration(largestSize)*routingIntervalPerByte
		term.routingAt = max(term.routingAt, term.publishTime+min(time.Duration(len(m.getNodes().sorted))*perNode, maxRoutingInterval))
	}
	if version == term.publishedVersion {
		return math.MaxInt64
	}
	return term.routingAt
}

// makeAssignment makes node the relay of its rack if the rack has none.
func (m *Member) makeAssignment(term *leadership, node id.Node) *wire.Assignment {
	assignment := &wire.Assignment{ManagerAddresses: m.consensus.ListAddresses(), RoutingVersion: term.publishedVersion}
	nodes := m.getNodes().byID
	if route := nodes[node]; route != nil {
		chosen := nodes[term.relays[formatRack(route)]]
		if chosen == nil || formatRack(chosen) != formatRack(route) || !m.detector.IsAlive(id.Node(chosen.Id)) {
			chosen = route
			term.relays[formatRack(route)] = node
		}
		assignment.RelayId = chosen.Id
		assignment.RelayAddress = chosen.Address
	}
	return assignment
}

func (m *Member) replaceLostRelays(term *leadership) {
	for _, rack := range term.lostRelayRacks {
		for _, route := range m.getNodes().sorted {
			if node := id.Node(route.Id); formatRack(route) == rack && m.detector.IsAlive(node) {
				m.sendToNode(node, &wire.ControlMessage{Assignment: m.makeAssignment(term, node)})
			}
		}
	}
	term.lostRelayRacks = nil
}

// leaderOutput is the Member as a view.Output.
type leaderOutput struct{ *Member }

func (o leaderOutput) Propose(command []byte) { o.consensus.Propose(command) }

func (o leaderOutput) ConfirmLeadership(done func()) {
	o.consensus.ConfirmLeadership(func() {
		o.hasNewInput = true
		done()
	})
}

func (o leaderOutput) SendCommands(node id.Node, replicaCommands *wire.ReplicaCommands) {
	o.sendToNode(node, &wire.ControlMessage{ReplicaCommands: replicaCommands})
}

// detectorOutput is the Member as a liveness.DetectorOutput.
type detectorOutput struct{ *Member }

func (o detectorOutput) SendProbe(node id.Node) {
	o.sendToNode(node, &wire.ControlMessage{Probe: true})
}

func (o detectorOutput) HasPrimaries(node id.Node) bool { return o.term.leader.HasPrimaries(node) }

func (o detectorOutput) SetAlive(node id.Node, alive bool, cause liveness.Cause) {
	if route := o.getNodes().byID[node]; route != nil {
		o.config.Logger.Info("node liveness changed", "node", route.Name, "alive", alive, "cause", string(cause))
		if !alive && o.term.relays[formatRack(route)] == node {
			o.term.lostRelayRacks = append(o.term.lostRelayRacks, formatRack(route))
		}
	}
	o.term.leader.SetAlive(o.now, node, alive)
}

// formatRack returns a name for the rack of a node that is unique among all zones.
func formatRack(route *wire.NodeRoute) string {
	if route.Zone == "" {
		return route.Rack
	}
	return route.Zone + "/" + route.Rack
}
