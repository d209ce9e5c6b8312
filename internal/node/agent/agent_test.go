package agent

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	clusterID         = 5
	generation        = 9
	storeID           = 77
	recoveredPosition = 4096
	peerID, relayID   = 2, 3
)

var selfID = uint64(id.HashNodeName("self"))

// testHost records an Agent's effects. Messages are listed by receiver: a node ID or a manager address.
type testHost struct {
	witnessResponses []*wire.WitnessResponse

	*Agent

	now     time.Duration
	sent    map[any][]*wire.ControlMessage
	calls   []string
	stopErr error
}

func newTestHost() *testHost {
	h := &testHost{sent: map[any][]*wire.ControlMessage{}}
	h.Agent = New(0, Identity{
		Name: "self", Rack: "a", ManagerAddresses: []string{"m1", "m2"}, ClusterID: clusterID, Generation: generation,
		Store: storeID, RecoveredPosition: recoveredPosition,
	}, h, rand.New(rand.NewPCG(1, 1)), nil)
	h.Tick(0)
	return h
}

func (h *testHost) SendToNode(node id.Node, message *wire.ControlMessage) {
	h.sent[int(node)] = append(h.sent[int(node)], message)
}

func (h *testHost) SendToManager(address string, message *wire.ControlMessage) {
	h.sent[address] = append(h.sent[address], message)
}

func (h *testHost) SaveIncarnations([]uint64) {}
func (h *testHost) GetLinkState(id.Node) liveness.LinkState {
	return liveness.LinkState{Silence: liveness.UnknownSilence}
}

func (h *testHost) StartDial(id.Node, string)                 {}
func (h *testHost) SetNodeAddress(id.Node, string)            {}
func (h *testHost) GetDiagnostics() Diagnostics               { return Diagnostics{} }
func (h *testHost) GetHealth() Health                         { return Health{} }
func (h *testHost) GetPeerHighWaterMark(id.Store) id.Position { return 0 }
func (h *testHost) DeleteQuarantinedStore(id.Store)           {}
func (h *testHost) Stop(err error)                            { h.stopErr = err }
func (h *testHost) StopReplicas()                             { h.calls = append(h.calls, "stop replicas") }
func (h *testHost) RaiseDoubtLevel(wire.DoubtLevel)           {}
func (h *testHost) recordWitnessResponse(response *wire.WitnessResponse) {
	h.witnessResponses = append(h.witnessResponses, response)
}

func (h *testHost) SetRepairRate(uint64)                     {}
func (h *testHost) SetAdmissionNumber(uint64)                {}
func (h *testHost) CompleteAdmission(*wire.ReplicaAdmission) {}
func (h *testHost) Activate(*wire.ReplicaAdmission, uint64)  { h.calls = append(h.calls, "activate") }
func (h *testHost) GetWallTime() id.Time                     { return 0 }
func (h *testHost) SetClusterClock(*clustertime.Clock)       {}
func (h *testHost) HandleCommands(replicaCommands *wire.ReplicaCommands) {
	h.calls = append(h.calls, fmt.Sprint("commands ", replicaCommands.Generation))
}
func (h *testHost) SaveStoreList(list *wire.StoreList) {
	h.calls = append(h.calls, fmt.Sprint("save list ", list.Version.Sequence))
}
func (h *testHost) SaveClusterVersion(version id.ClusterVersion) {
	h.calls = append(h.calls, fmt.Sprint("save version ", version))
}
func (h *testHost) SaveCluster(_ uint64, saved id.Generation) {
	h.calls = append(h.calls, fmt.Sprint("save ", saved))
}

func (h *testHost) runFor(duration time.Duration) {
	end := h.now + duration
	for h.GetDeadline() <= end {
		h.now = h.GetDeadline()
		h.Tick(h.now)
	}
	h.now = end
}

func (h *testHost) receiveFromLeader(address string, leaderGeneration, term uint64, message *wire.ControlMessage) {
	message.ClusterId = clusterID
	message.Manager = &wire.ManagerHeader{Address: address, Generation: leaderGeneration, LeaderTerm: term}
	h.HandleMessage(h.now, message)
}

func (h *testHost) receiveHeartbeatResponse(routingVersion uint64) {
	h.receiveFromLeader("m1", generation, 1, &wire.ControlMessage{
		HeartbeatResponse: &wire.HeartbeatResponse{Incarnation: h.incarnation, Admission: wire.Admission_ADMISSION_ADMITTED},
		Assignment:        &wire.Assignment{ManagerAddresses: []string{"m1", "m3"}, RelayId: relayID, RoutingVersion: routingVersion},
	})
}

func (h *testHost) admitNode() {
	h.receiveHeartbeatResponse(1)
	h.HandleMessage(h.now, &wire.ControlMessage{NodeId: relayID, RoutingUpdate: &wire.RoutingUpdate{
		Generation: generation, Version: 1, Tables: []*wire.Table{{Id: 1, Name: "t", PartitionCount: 1}},
		Nodes:      []*wire.NodeRoute{{Id: peerID, Alive: true}, {Id: relayID, Alive: true}, {Id: selfID, Alive: true}},
		Partitions: []*wire.PartitionRoute{{Partition: uint64(id.MakePartition(1, 0)), Voters: []uint64{selfID, peerID}}},
	}})
}

func (h *testHost) receivePeerHighWaterMark(position, incarnation uint64) {
	h.HandleMessage(h.now, &wire.ControlMessage{NodeId: peerID, HighWaterMarkResponse: &wire.HighWaterMarkResponse{
		HighWaterMark: &wire.HighWaterMark{Id: storeID, Position: position}, Incarnation: incarnation,
	}})
}

func startActiveHost() *testHost {
	h := newTestHost()
	h.admitNode()
	h.receivePeerHighWaterMark(recoveredPosition, h.incarnation)
	h.HandleActivated(h.now)
	h.calls = nil
	clear(h.sent)
	return h
}

func (h *testHost) countSent(receiver any, isMatch func(*wire.ControlMessage) bool) int {
	return len(slices.DeleteFunc(slices.Clone(h.sent[receiver]), func(message *wire.ControlMessage) bool { return !isMatch(message) }))
}

func isHeartbeat(message *wire.ControlMessage) bool      { return message.Heartbeat != nil }
func isRoutingRequest(message *wire.ControlMessage) bool { return message.RoutingRequest != nil }

func TestActivationWaitsForManagerAndPeers(t *testing.T) {
	h := newTestHost()
	h.runFor(time.Minute)
	h.admitNode()
	h.receivePeerHighWaterMark(recoveredPosition, h.incarnation+1)
	h.receiveFromLeader("m1", generation, 1, &wire.ControlMessage{ReplicaCommands: &wire.ReplicaCommands{Generation: generation, StoreId: storeID}})
	h.runFor(peerCheckTimeout / 2)
	if len(h.calls) != 0 {
		t.Fatalf("calls before the peer's answer: %v", h.calls)
	}
	h.runFor(peerCheckTimeout)
	if !slices.Equal(h.calls, []string{"activate"}) {
		t.Fatalf("calls after the peer's timeout: %v", h.calls)
	}
}

func TestPeerMarkBeyondTheLogQuarantinesTheStore(t *testing.T) {
	h := newTestHost()
	h.admitNode()
	h.receivePeerHighWaterMark(recoveredPosition+1, h.incarnation)
	h.runFor(time.Minute)
	if !errors.Is(h.stopErr, ErrStoreQuarantined) || len(h.calls) != 0 {
		t.Fatalf("error %v and calls %v, expected %v and none", h.stopErr, h.calls, ErrStoreQuarantined)
	}
}

func TestRebuiltManagerWithoutRoutingNamesThePeers(t *testing.T) {
	h := newTestHost()
	h.receiveHeartbeatResponse(0)
	h.runFor(time.Minute)
	// This manager is lost before its table arrives.
	h.receiveHeartbeatResponse(1)
	h.runFor(time.Minute)
	h.receiveFromLeader("m1", generation, 2, &wire.ControlMessage{
		HeartbeatResponse: &wire.HeartbeatResponse{Incarnation: h.incarnation, Admission: wire.Admission_ADMISSION_ADMITTED},
		Assignment:        &wire.Assignment{Nodes: []*wire.NodeRoute{{Id: peerID, Alive: true}, {Id: selfID, Alive: true}}},
	})
	const unregisteredID = 4
	h.HandleMessage(h.now, &wire.ControlMessage{NodeId: peerID, RoutingUpdate: &wire.RoutingUpdate{
		Generation: generation - 1, Version: 1, Nodes: []*wire.NodeRoute{{Id: unregisteredID, Alive: true}},
	}})
	isHighWaterMarkRequest := func(message *wire.ControlMessage) bool { return message.HighWaterMarkRequest != nil }
	h.receivePeerHighWaterMark(0, h.incarnation)
	if len(h.calls) != 0 || h.countSent(peerID, isHighWaterMarkRequest) != 1 || h.countSent(unregisteredID, isHighWaterMarkRequest) != 1 {
		t.Fatalf("calls %v and messages %v, expected no call and a mark request to each node", h.calls, h.sent)
	}
}

func TestGenerationIsSavedBeforeItsCommandsAndFencesLowerOnes(t *testing.T) {
	h := startActiveHost()
	for _, sent := range []struct{ generation, store uint64 }{
		{generation, storeID}, {generation, storeID + 1}, {generation + 1, storeID}, {generation, storeID},
	} {
		replicaCommands := &wire.ReplicaCommands{Generation: sent.generation, StoreId: sent.store}
		h.receiveFromLeader("m1", sent.generation, 1, &wire.ControlMessage{ReplicaCommands: replicaCommands})
	}
	if expected := []string{"commands 9", "save 10", "commands 10"}; !slices.Equal(h.calls, expected) {
		t.Fatalf("calls %v, expected %v", h.calls, expected)
	}
}

func TestForeignManagerStopsOnlyAStartingNode(t *testing.T) {
	starting, active := newTestHost(), startActiveHost()
	for _, h := range []*testHost{starting, active} {
		h.HandleMessage(0, &wire.ControlMessage{
			ClusterId: clusterID + 1, Manager: &wire.ManagerHeader{Address: "m1", Generation: generation + 1, LeaderTerm: 1},
			ReplicaCommands: &wire.ReplicaCommands{Generation: generation + 1, StoreId: storeID},
		})
	}
	if starting.stopErr == nil || active.stopErr != nil || len(active.calls) != 0 {
		t.Fatalf("starting node: %v; active node: %v, calls %v", starting.stopErr, active.stopErr, active.calls)
	}
}

// startHostInCluster is startActiveHost with a routing table of nodeCount nodes.
func startHostInCluster(nodeCount int) *testHost {
	h := startActiveHost()
	update := &wire.RoutingUpdate{Generation: generation, Version: 2, Nodes: []*wire.NodeRoute{{Id: selfID, Alive: true}}}
	for index := range uint64(nodeCount - 1) {
		update.Nodes = append(update.Nodes, &wire.NodeRoute{Id: peerID + index, Alive: true})
	}
	h.HandleMessage(h.now, &wire.ControlMessage{NodeId: relayID, RoutingUpdate: update})
	return h
}

func TestFollowerGetsHeartbeatsInEveryIntervalAtAnyClusterSize(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{3: 3, 40: 4, 600: 20} {
		h := startHostInCluster(nodeCount)
		for range maxBroadcastPeriod {
			clear(h.sent)
			for node := range id.Node(nodeCount) {
				h.node = node
				h.deliverHeartbeat(&wire.Heartbeat{})
			}
			if count := h.countSent("m3", isHeartbeat); count != expectedCount {
				t.Fatalf("the follower got heartbeat %d from %d of %d nodes, expected %d", h.heartbeat.count, count, nodeCount, expectedCount)
			}
			h.heartbeat.count++
		}
	}
}

func TestSilentLeaderStartsSearchAtLearnedAndConfiguredAddresses(t *testing.T) {
	h := startHostInCluster(minBroadcastCount * maxBroadcastPeriod)
	h.runFor(leaderTimeout - time.Millisecond)
	if h.countSent("m1", isHeartbeat) != 1 || len(h.sent["m2"])+len(h.sent["m3"]) != 0 {
		t.Fatalf("messages while the leader is known: %v", h.sent)
	}
	h.runFor(time.Second)
	if h.countSent("m2", isHeartbeat) == 0 || h.countSent("m3", isHeartbeat) == 0 {
		t.Fatalf("messages without a leader: %v", h.sent)
	}
}

func TestDeposedLeaderIsIgnored(t *testing.T) {
	h := startActiveHost()
	h.receiveFromLeader("m3", generation, 2, &wire.ControlMessage{})
	h.receiveFromLeader("m1", generation, 1, &wire.ControlMessage{ReplicaCommands: &wire.ReplicaCommands{Generation: generation, StoreId: storeID}})
	h.SendResponses(h.now, nil, 0)
	if len(h.calls) != 0 || len(h.sent["m1"]) != 0 || len(h.sent["m3"]) != 1 {
		t.Fatalf("calls %v, messages %v", h.calls, h.sent)
	}
}

func TestSilentRelayIsBypassed(t *testing.T) {
	h := startActiveHost()
	h.receiveHeartbeatResponse(2)
	h.runFor(time.Second)
	if h.countSent(relayID, isRoutingRequest) == 0 || h.countSent("m1", isRoutingRequest) != 0 {
		t.Fatalf("messages before the relay's timeout: %v", h.sent)
	}
	h.receiveHeartbeatResponse(2)
	h.runFor(relayTimeout)
	if h.countSent("m1", isRoutingRequest) == 0 {
		t.Fatal("the node did not ask the leader for routing")
	}
}

func TestRelayAnswersWhenItHasANewerVersion(t *testing.T) {
	h := startActiveHost()
	h.HandleMessage(0, &wire.ControlMessage{NodeId: 4, RoutingRequest: &wire.RoutingRequest{Generation: generation, Version: 1}})
	for version := range uint64(3) {
		update := &wire.RoutingUpdate{Generation: generation, BaseVersion: version, Version: version + 1}
		h.receiveFromLeader("m1", generation, 1, &wire.ControlMessage{RoutingUpdate: update})
	}
	if len(h.sent[4]) != 1 || h.sent[4][0].RoutingUpdate.GetVersion() != 2 {
		t.Fatalf("the subscriber received %v, expected version 2 once", h.sent[4])
	}
}

func TestRelaySpreadsLargeUpdatesOverTicks(t *testing.T) {
	h := startActiveHost()
	for node := range uint64(3) {
		h.HandleMessage(0, &wire.ControlMessage{NodeId: 4 + node, RoutingRequest: &wire.RoutingRequest{Generation: generation, Version: 1}})
	}
	h.receiveFromLeader("m1", generation, 1, &wire.ControlMessage{RoutingUpdate: &wire.RoutingUpdate{
		Generation: generation, BaseVersion: 1, Version: 2, Nodes: []*wire.NodeRoute{{Id: peerID, Name: strings.Repeat("x", maxRelayBytes)}},
	}})
	for expected := 1; expected <= 3; expected++ {
		if count := len(h.sent[4]) + len(h.sent[5]) + len(h.sent[6]); count != expected {
			t.Fatalf("%d updates were relayed, expected %d", count, expected)
		}
		h.runFor(liveness.PeerHeartbeatInterval)
	}
}

func TestAdminCallCodes(t *testing.T) {
	h := startActiveHost()
	var codes []wire.Code
	forwardCall := func() {
		request := &wire.Request{Admin: &wire.Invocation{Method: "DropTable"}}
		h.ForwardAdmin(h.now, request, func(response *wire.Response) { codes = append(codes, response.Code) })
	}
	forwardCall()
	h.receiveFromLeader("m1", generation, 1, &wire.ControlMessage{AdminResponse: &wire.Response{Id: h.sent["m1"][0].AdminRequest.Id}})
	forwardCall()
	h.HandleManagerDisconnect(h.now, "m1")
	forwardCall()
	if expected := []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_INTERRUPTED, wire.Code_CODE_UNAVAILABLE}; !slices.Equal(codes, expected) {
		t.Fatalf("codes %v, expected %v", codes, expected)
	}
}

func TestStallResponsesAreBatched(t *testing.T) {
	h := startActiveHost()
	stalled, sealed := &wire.ReplicaResponse{Type: wire.ResponseType_RESPONSE_TYPE_STALLED}, &wire.ReplicaResponse{Type: wire.ResponseType_RESPONSE_TYPE_SEALED}
	countResponses := func() (messageCount, responseCount int) {
		for _, message := range h.sent["m1"] {
			if message.ReplicaResponses != nil {
				messageCount, responseCount = messageCount+1, responseCount+len(message.ReplicaResponses.ReplicaResponses)
			}
		}
		return messageCount, responseCount
	}
	h.SendResponses(h.now, []*wire.ReplicaResponse{stalled}, 0)
	h.SendResponses(h.now, []*wire.ReplicaResponse{stalled, sealed}, 0)
	if _, responseCount := countResponses(); responseCount != 2 {
		t.Fatalf("%d responses were sent at once, expected the first STALLED and the SEALED", responseCount)
	}
	for range 2000 {
		h.SendResponses(h.now, []*wire.ReplicaResponse{stalled}, 0)
		h.runFor(5 * time.Millisecond)
	}
	h.runFor(maxStallInterval + liveness.PeerHeartbeatInterval)
	if messageCount, responseCount := countResponses(); messageCount > 40 || responseCount != 2003 {
		t.Errorf("%d messages carried %d responses in 10 s, expected at most 40 with 2003", messageCount, responseCount)
	}
}

func TestMessageForEarlierProcessLeavesNodeUninformed(t *testing.T) {
	h := newTestHost()
	for _, incarnation := range []uint64{0, h.incarnation + 2, h.incarnation} {
		h.receiveFromLeader("m1", generation, 1, &wire.ControlMessage{Incarnation: incarnation})
		h.receiveFromLeader("m2", generation, 0, &wire.ControlMessage{HighWaterMarkRequest: &wire.HighWaterMarkRequest{Id: 1}})
		response := h.sent["m2"][len(h.sent["m2"])-1].HighWaterMarkResponse
		if expected := incarnation != h.incarnation; response.Uninformed != expected {
			t.Errorf("uninformed is %v after a message for incarnation %d, expected %v", response.Uninformed, incarnation, expected)
		}
	}
}

func TestPeerMarkTellsWhetherDownNodeIsStillHeard(t *testing.T) {
	h := startActiveHost()
	h.heartbeat.requestedMarks = []*wire.PeerMark{{NodeId: peerID, StoreId: 1}}
	h.HandleMessage(h.now, &wire.ControlMessage{NodeId: peerID, PeerHeartbeat: &wire.PeerHeartbeat{}})
	for _, expected := range []bool{true, false} {
		if actual := slices.ContainsFunc(h.listPeerMarks(), (*wire.PeerMark).GetIsRunning); actual != expected {
			t.Fatalf("is_running is %t at %v, expected %t", actual, h.now, expected)
		}
		h.runFor(time.Second)
	}
}
