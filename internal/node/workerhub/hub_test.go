package workerhub

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// fakeStream records what the node sends. The tests call the hubs from one goroutine.
type fakeStream struct {
	received         *keelsonv1.NodeBatch
	reason           error
	hasInputProgress bool
}

func (s *fakeStream) Enqueue(batch *keelsonv1.NodeBatch) bool {
	proto.Merge(s.received, batch)
	return true
}
func (s *fakeStream) GetQueuedBytes() int     { return 0 }
func (s *fakeStream) TakeInputProgress() bool { return s.hasInputProgress }
func (s *fakeStream) Flush()                  {}
func (s *fakeStream) Close(reason error)      { s.reason = reason }

// fakeCluster is a set of hubs without shards, and workers that follow assignments and connect requests.
type fakeCluster struct {
	t       *testing.T
	nodes   []*wire.NodeRoute
	hubs    map[string]*Hub
	streams map[string]map[string]*fakeStream
	// unreachable holds addresses that drop everything.
	unreachable map[string]bool
}

func newFakeCluster(t *testing.T, nodeCount int) *fakeCluster {
	c := &fakeCluster{t: t, hubs: map[string]*Hub{}, streams: map[string]map[string]*fakeStream{}, unreachable: map[string]bool{}}
	for index := range nodeCount {
		node := &wire.NodeRoute{Id: uint64(index + 1), Address: fmt.Sprint(index + 1), Alive: true}
		c.nodes = append(c.nodes, node)
		c.hubs[node.Address] = New(Config{
			Node: id.Node(node.Id), Logger: slog.New(slog.DiscardHandler), SendDiscoveryRequest: c.sendDiscoveryRequest,
			RunOnShards: func(uint64, func(*workflowcore.Service)) {}, ListNodes: func() []*wire.NodeRoute { return c.nodes },
		})
	}
	return c
}

func (c *fakeCluster) sendDiscoveryRequest(to id.Node, request *wire.WorkerDiscoveryRequest) {
	payload, err := request.MarshalVT()
	if err == nil && !c.unreachable[fmt.Sprint(to)] {
		err = c.hubs[fmt.Sprint(to)].HandleDiscoveryRequest(payload)
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *fakeCluster) attachWorker(address string, identity *security.Identity, registration *keelsonv1.Registration) (*workerSession, *fakeStream) {
	output := &fakeStream{received: &keelsonv1.NodeBatch{}}
	served := c.hubs[address].newSession(output, security.Caller{Identity: identity})
	c.t.Cleanup(func() { served.finishSession(nil) })
	if err := served.handleBatch(&keelsonv1.WorkerBatch{Registration: registration}); err != nil {
		c.t.Fatal(err)
	}
	return served, output
}

func (c *fakeCluster) connectWorker(name string, addresses []*keelsonv1.NodeAddress) {
	for _, node := range addresses {
		if c.streams[name][node.Address] == nil && !c.unreachable[node.Address] {
			_, c.streams[name][node.Address] = c.attachWorker(node.Address, nil, &keelsonv1.Registration{WorkerName: name, Sinks: []string{"sink"}})
		}
	}
}

func (c *fakeCluster) addWorker(name string) {
	_, discovery := c.attachWorker("500", nil, &keelsonv1.Registration{WorkerName: name, Discover: true})
	c.streams[name] = map[string]*fakeStream{}
	c.connectWorker(name, discovery.received.Assignment.Nodes)
}

// discoverWorkers runs one round on each reachable node that has no worker, and returns how many of them there were.
func (c *fakeCluster) discoverWorkers() (lackingCount int) {
	for address, hub := range c.hubs {
		if hub.sessionCount == 0 && !c.unreachable[address] {
			lackingCount++
			hub.addDemand(workerDemand{sink: "sink"})
			hub.demands[workerDemand{sink: "sink"}].nextRequest = time.Time{}
			hub.discoverWorkers()
		}
	}
	for name, streams := range c.streams {
		var connectRequests []*keelsonv1.NodeAddress
		for _, output := range streams {
			connectRequests, output.received.Invitations = append(connectRequests, output.received.Invitations...), nil
		}
		c.connectWorker(name, connectRequests)
	}
	return lackingCount
}

func TestEveryNodeGetsWorkerWithBoundedConnections(t *testing.T) {
	const nodeCount = 1000
	for _, workerCount := range []int{1, 10, 100} {
		c := newFakeCluster(t, nodeCount)
		for index := range workerCount {
			c.addWorker(fmt.Sprint("worker-", index))
		}
		if c.discoverWorkers(); c.discoverWorkers() != 0 {
			t.Fatalf("with %d workers, some nodes have none after one round", workerCount)
		}
		limit, maxCount := assignedNodeCount+directoryCount+connectRequestCount*nodeCount/workerCount, 0
		for _, streams := range c.streams {
			maxCount = max(maxCount, len(streams))
		}
		if t.Logf("%d workers have at most %d connections each", workerCount, maxCount); maxCount > limit {
			t.Errorf("expected at most %d", limit)
		}
	}
}

// With the manager down, the routing table keeps listing the dead directory nodes as alive.
func TestWorkerDiscoverySurvivesLossOfDirectories(t *testing.T) {
	c := newFakeCluster(t, 1000)
	for _, directory := range newTopology(c.nodes).directories {
		c.unreachable[directory.Address] = true
	}
	c.addWorker("worker")
	roundCount := 0
	for ; c.discoverWorkers() > 0; roundCount++ {
		if roundCount == 20 {
			t.Fatalf("some nodes have no worker after %d rounds", roundCount)
		}
	}
	t.Logf("every node has the worker after %d rounds", roundCount)
}

func TestAssignmentFollowsDirectories(t *testing.T) {
	c := newFakeCluster(t, 1000)
	_, output := c.attachWorker("500", nil, &keelsonv1.Registration{WorkerName: "worker"})
	output.received.Reset()
	previous := c.hubs["500"].refreshAssignments(nil)
	if output.received.Assignment != nil {
		t.Fatal("an unchanged assignment was sent again")
	}
	c.nodes = slices.Concat([]*wire.NodeRoute{{Id: 1, Address: "1"}}, c.nodes[1:])
	c.hubs["500"].refreshAssignments(previous)
	if !slices.ContainsFunc(output.received.Assignment.GetNodes(), func(node *keelsonv1.NodeAddress) bool { return node.Address == "4" }) {
		t.Fatalf("the assignment {%v} lacks the new directory node", output.received.Assignment)
	}
}

func TestSilentWorkerIsClosedWithinOneSecond(t *testing.T) {
	served, output := newFakeCluster(t, 1).attachWorker("1", nil, &keelsonv1.Registration{WorkerName: "worker"})
	served.enqueueBatch(&keelsonv1.NodeBatch{Tasks: []*keelsonv1.Task{{}}})
	for range 100 {
		if served.checkLiveness(); output.received.Ping {
			output.received.Ping = false
			output.reason = served.handleBatch(&keelsonv1.WorkerBatch{})
		}
		if output.reason != nil {
			t.Fatalf("a worker that answers pings was closed: %v", output.reason)
		}
	}
	for range ticksPerSecond {
		served.checkLiveness()
	}
	if output.reason == nil {
		t.Fatal("the stream of a silent worker is still open")
	}
}

func TestRegistrationIsValidatedAndAuthorized(t *testing.T) {
	c := newFakeCluster(t, 1)
	identity := &security.Identity{Name: "worker", Grants: []security.Grant{{Role: security.RoleWorker, Table: "orders"}, {Role: security.RoleWriter, Table: "other"}}}
	for expected, registration := range map[string]*keelsonv1.Registration{
		"worker name is empty": {},
		"registered twice":     {WorkerName: "w", Sinks: []string{"a", "a"}},
		"other":                {WorkerName: "w", Tables: []string{"other"}},
		"default":              {WorkerName: "w", Types: []*keelsonv1.WorkflowType{{Name: "t", ResidentIds: []string{"a"}}}},
	} {
		if served, output := c.attachWorker("1", identity, registration); served.id != 0 || !strings.Contains(output.received.Error, expected) {
			t.Errorf("registration {%v} got the error %q, expected one with %q", registration, output.received.Error, expected)
		}
	}
	served, _ := c.attachWorker("1", identity, &keelsonv1.Registration{WorkerName: "w"})
	if !slices.Equal(served.registration.Tables, []string{"orders"}) {
		t.Errorf("the worker serves the tables %q, expected only that of its grant", served.registration.Tables)
	}
	if err := served.handleBatch(&keelsonv1.WorkerBatch{Registration: served.registration}); err == nil {
		t.Error("a second registration was accepted")
	}
}

func TestMalformedFramesAreRefused(t *testing.T) {
	emptyEffects, err := (&keelsonv1.WorkerBatch{Results: []*keelsonv1.TaskResult{{Effects: slices.Repeat([]*keelsonv1.Effect{{}}, 1<<20)}}}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	for expected, frame := range map[string]transport.Frame{
		"expected a worker batch": {Type: wire.FrameType_FRAME_TYPE_REQUEST},
		"malformed worker batch":  {Type: wire.FrameType_FRAME_TYPE_WORKER, Payload: []byte{0xff}},
		"the limit is":            {Type: wire.FrameType_FRAME_TYPE_WORKER, Payload: emptyEffects},
	} {
		if err := new(batchDecoder).mergeFrames([]transport.Frame{frame}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

func TestDiscoveryInvitesOnlyWorkersWithTheHandler(t *testing.T) {
	for _, method := range []string{"added", ""} {
		c := newFakeCluster(t, 100)
		attachVersion := func(address, name string, isNew bool) *fakeStream {
			definition := &keelsonv1.WorkflowType{Name: "type", Resident: isNew}
			if isNew {
				definition.Methods = []string{"added"}
			}
			registration := &keelsonv1.Registration{WorkerName: name, Types: []*keelsonv1.WorkflowType{definition}}
			_, output := c.attachWorker(address, nil, registration)
			return output
		}
		attachVersion("50", "local", false)
		oldWorker, newWorker := attachVersion("1", "old", false), attachVersion("1", "new", true)
		for hub := c.hubs["50"]; hub.DiscoverHandler("default", "type", method); hub.discoverWorkers() {
			for _, state := range hub.demands {
				state.nextRequest = time.Time{}
			}
		}
		oldCount, newCount := len(oldWorker.received.Invitations), len(newWorker.received.Invitations)
		// A random probe can reach the directory node a second time.
		if oldCount != 0 || newCount < pendingRoundCount+1 {
			t.Errorf("method %q: the workers got %d and %d connect requests, expected 0 and at least %d",
				method, oldCount, newCount, pendingRoundCount+1)
		}
	}
}
