package workerhub

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A worker is assigned assignedNodeCount nodes by rendezvous hashing, and the directory nodes, which therefore know
// every worker. A node that lacks a worker asks the directory nodes to send one a connect request. The cluster thus has
// O(nodes + workers) worker connections, and none of this involves the manager.
const (
	assignedNodeCount = 32
	directoryCount    = 3
	// connectRequestCount is above 1 so that the death of a discovered worker leaves another one connected.
	connectRequestCount = 2
	discoveryInterval   = 250 * time.Millisecond
	// probeCount other nodes are asked in each round after the first, in case the directory nodes are unreachable.
	probeCount = 4
	// After pendingRoundCount rounds, which take about 3 s, the worker probably does not exist. The interval then grows by
	// slowFactor, and work whose method no connected worker has ends its wait.
	pendingRoundCount, slowFactor = 8, 4
	// maxRequestsPerInterval bounds the discovery requests of a node in each discoveryInterval. Clients can name any type.
	maxRequestsPerInterval = 256
	// maxMethodDemands bounds the demands for methods. Each other demand has a pool in a shard, which is far larger.
	maxMethodDemands = 1024
)

// topology is a snapshot of the nodes, in ID order.
type topology struct {
	nodes, directories []*wire.NodeRoute
	// ranking caches the assigned nodes by worker name. It stays valid while only liveness changes.
	ranking map[string][]int
}

func newTopology(nodes []*wire.NodeRoute) *topology {
	t := &topology{nodes: nodes, ranking: map[string][]int{}}
	for _, node := range nodes {
		if node.Alive && len(t.directories) < directoryCount {
			t.directories = append(t.directories, node)
		}
	}
	return t
}

func makeAddress(node *wire.NodeRoute) *keelsonv1.NodeAddress {
	return &keelsonv1.NodeAddress{Address: node.Address, HttpAddress: node.HttpAddress}
}

// rankNodes returns the indexes of the worker's assigned nodes.
func (t *topology) rankNodes(workerName string) []int {
	if indexes, found := t.ranking[workerName]; found {
		return indexes
	}
	indexes := make([]int, len(t.nodes))
	scores := make([]uint64, len(t.nodes))
	for index, node := range t.nodes {
		indexes[index] = index
		scores[index] = xxh3.HashStringSeed(workerName, node.Id)
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
	t.ranking[workerName] = slices.Clone(indexes[:min(len(indexes), assignedNodeCount)])
	return t.ranking[workerName]
}

func (t *topology) makeAssignment(workerName string) *keelsonv1.Assignment {
	var nodes []*wire.NodeRoute
	for _, index := range t.rankNodes(workerName) {
		nodes = append(nodes, t.nodes[index])
	}
	for _, directory := range t.directories {
		if !slices.Contains(nodes, directory) {
			nodes = append(nodes, directory)
		}
	}
	assignment := &keelsonv1.Assignment{}
	for _, node := range nodes {
		assignment.Nodes = append(assignment.Nodes, makeAddress(node))
	}
	return assignment
}

func hasSameAddress(a, b *wire.NodeRoute) bool {
	return a.Id == b.Id && a.Address == b.Address && a.HttpAddress == b.HttpAddress
}

// refreshAssignments sends each worker its assignment if that has changed. previous may be nil.
func (h *Hub) refreshAssignments(previous *topology) *topology {
	current := h.readTopology()
	isUnchanged := false
	if previous != nil && slices.EqualFunc(previous.nodes, current.nodes, hasSameAddress) {
		isUnchanged = slices.EqualFunc(previous.directories, current.directories, hasSameAddress)
	} else {
		previous = &topology{}
	}
	h.forEachSession(func(s *workerSession) {
		name := s.registration.WorkerName
		indexes, isKnown := previous.ranking[name]
		if isKnown {
			current.ranking[name] = indexes
		}
		if isKnown && isUnchanged && s.isAssignmentChecked {
			return
		}
		s.isAssignmentChecked = true
		if assignment := current.makeAssignment(name); !proto.Equal(assignment, s.assignment) {
			s.assignment = assignment
			s.sendBatch(&keelsonv1.NodeBatch{Assignment: assignment})
		}
	})
	return current
}

// workerDemand is a workflow type, a sink or a subscription for which this node has work and no worker.
type workerDemand struct {
	table, workflowType, sink, subscription string
	// method or needsRun is set if the connected workers of the type lack that.
	method   string
	needsRun bool
}

type demandState struct {
	// isReported is true if a shard has reported the demand since the last request.
	isReported  bool
	nextRequest time.Time
	round       uint32
}

// addDemand runs under a shard's lock. A shard repeats it for as long as its work waits. isPending is true during the first
// pendingRoundCount rounds.
func (h *Hub) addDemand(added workerDemand) (isPending bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if state := h.demands[added]; state != nil {
		state.isReported = true
		return state.round <= pendingRoundCount
	}
	if added.method != "" {
		if h.methodDemandCount == maxMethodDemands {
			return false
		}
		h.methodDemandCount++
	}
	h.demands[added] = &demandState{isReported: true, nextRequest: time.Now()}
	h.wakeLoop()
	return true
}

// DiscoverHandler is for activation.Config. Even where every worker is assigned every node, one may be reconnecting.
func (h *Hub) DiscoverHandler(table, workflowType, method string) (isPending bool) {
	demand := workerDemand{table: table, workflowType: workflowType, method: method, needsRun: method == ""}
	if demand.needsRun {
		h.problems.recordWorkerRequest(demand)
	}
	return h.addDemand(demand)
}

func (h *Hub) readTopology() *topology { return newTopology(h.config.ListNodes()) }

// takeDueDemands forgets the demands that are no longer reported, and returns a request for those that are due. At the limit
// of requests, the demands take turns by their due time, to which each of their first rounds adds a second.
func (h *Hub) takeDueDemands() (requests []*wire.WorkerDiscoveryRequest) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if !now.Before(h.intervalEnd) {
		h.requestCount, h.intervalEnd = 0, now.Add(discoveryInterval)
	}
	if h.requestCount == maxRequestsPerInterval {
		return nil
	}
	due := h.listDueDemands(now)
	for _, key := range due[:min(len(due), maxRequestsPerInterval-h.requestCount)] {
		state := h.demands[key]
		requests = append(requests, &wire.WorkerDiscoveryRequest{
			Table: key.table, Type: key.workflowType, Sink: key.sink, NodeId: uint64(h.config.Node), Round: state.round,
			Method: key.method, NeedsRun: key.needsRun, Subscription: key.subscription,
		})
		state.isReported = false
		state.nextRequest = now.Add(discoveryInterval)
		state.round++
		if state.round > pendingRoundCount {
			state.nextRequest = now.Add(slowFactor * discoveryInterval)
		}
	}
	h.requestCount += len(requests)
	return requests
}

// listDueDemands also deletes those that are no longer reported. The caller holds the mutex.
func (h *Hub) listDueDemands(now time.Time) (due []workerDemand) {
	type dueDemand struct {
		key  workerDemand
		rank time.Duration
	}
	var ranked []dueDemand
	for key, state := range h.demands {
		switch {
		case now.Before(state.nextRequest):
		case state.isReported:
			ranked = append(ranked, dueDemand{key, state.nextRequest.Sub(now) + time.Duration(min(state.round, pendingRoundCount))*time.Second})
		default:
			delete(h.demands, key)
			if key.method != "" {
				h.methodDemandCount--
			}
		}
	}
	slices.SortFunc(ranked, func(a, b dueDemand) int { return cmp.Compare(a.rank, b.rank) })
	for _, demand := range ranked {
		due = append(due, demand.key)
	}
	return due
}

func (h *Hub) discoverWorkers() {
	requests := h.takeDueDemands()
	if len(requests) == 0 {
		return
	}
	current := h.readTopology()
	for _, request := range requests {
		targets := slices.Clone(current.directories)
		// In a small cluster every worker is assigned every node, so probes find nothing new.
		for count := 0; request.Round > 0 && count < probeCount && len(current.nodes) > assignedNodeCount; count++ {
			targets = append(targets, current.nodes[rand.IntN(len(current.nodes))])
		}
		for _, target := range targets {
			if target.Id != uint64(h.config.Node) {
				h.config.SendDiscoveryRequest(id.Node(target.Id), request)
			}
		}
	}
}

func (s *workerSession) satisfiesRequest(request *wire.WorkerDiscoveryRequest) bool {
	if tables := s.registration.Tables; s.isDraining.Load() || len(tables) > 0 && !slices.Contains(tables, request.Table) {
		return false
	}
	return slices.Contains(s.registration.Sinks, request.Sink) || slices.Contains(s.registration.Subscriptions, request.Subscription) ||
		slices.ContainsFunc(s.registration.Types, func(definition *keelsonv1.WorkflowType) bool {
			return definition.Name == request.Type && (definition.Resident || !request.NeedsRun) &&
				(request.Method == "" || slices.Contains(definition.Methods, request.Method))
		})
}

// HandleDiscoveryRequest handles the payload of a WORKER frame from another node. It does not retain payload. All directory
// nodes choose the same workers for one request, and different ones for different nodes.
func (h *Hub) HandleDiscoveryRequest(payload []byte) error {
	request := &wire.WorkerDiscoveryRequest{}
	if err := request.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("malformed worker discovery request: %w", err)
	}
	nodes := h.config.ListNodes()
	index, found := slices.BinarySearchFunc(nodes, request.NodeId, func(node *wire.NodeRoute, target uint64) int { return cmp.Compare(node.Id, target) })
	if !found {
		return nil
	}
	type candidate struct {
		score   uint64
		session *workerSession
	}
	var candidates []candidate
	h.forEachSession(func(s *workerSession) {
		if s.satisfiesRequest(request) {
			candidates = append(candidates, candidate{xxh3.HashStringSeed(s.registration.WorkerName, request.NodeId+uint64(request.Round)), s})
		}
	})
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	for _, selected := range candidates[:min(len(candidates), connectRequestCount)] {
		selected.session.sendBatch(&keelsonv1.NodeBatch{Invitations: []*keelsonv1.NodeAddress{makeAddress(nodes[index])}})
	}
	return nil
}
