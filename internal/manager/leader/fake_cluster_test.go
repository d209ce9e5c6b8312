package leader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/memhost"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	testClusterID   = 7
	testGeneration  = id.Generation(1<<id.NonceBits | 5)
	messageDuration = 100 * time.Microsecond
)

// fakeCluster runs one Leader against fake nodes in simulated time. It fails the test if an acknowledged write is lost
// or a number has two primaries.
type fakeCluster struct {
	t       *testing.T
	random  *rand.Rand
	options view.Options
	now     time.Duration
	state   *state.State
	leader  *Leader

	nodes         []*fakeNode
	nodesByID     map[id.Node]*fakeNode
	nextHeartbeat time.Duration
	proposals     [][]byte
	deliveries    []func()
	// busyNodes have events to finish, and scheduledNodes have timers.
	busyNodes, scheduledNodes []*fakeNode

	// The fields below inject faults.
	holdsCommands, holdsCopies bool
	// truncatesLogs makes each learner need a copy, as holdsCopies does.
	truncatesLogs bool
	dropsCommand  func(*fakeNode, *wire.ReplicaCommand) bool
	dropsResponse func(*fakeNode, *wire.ReplicaResponse) bool

	replicaCommands []*wire.ReplicaCommand
	primaries       map[[2]uint64]*fakeNode
	acknowledged    map[id.Partition][]uint64
}

// startCluster returns an idle cluster with the table "default", of 3 replicas unless options say otherwise.
func startCluster(t *testing.T, nodeCount, rackCount, partitionCount int, options view.Options) *fakeCluster {
	options.BootstrapNodeCount, options.BootstrapPartitionCount = nodeCount, partitionCount
	c := &fakeCluster{
		t: t, random: rand.New(rand.NewPCG(1, 2)), options: options, now: time.Second, nodesByID: map[id.Node]*fakeNode{},
		state:     state.NewState(state.Identity{ClusterID: testClusterID, Generation: testGeneration}),
		primaries: map[[2]uint64]*fakeNode{}, acknowledged: map[id.Partition][]uint64{},
	}
	c.replaceLeader()
	c.addNodes(nodeCount, rackCount)
	c.runUntilIdle()
	return c
}

func (c *fakeCluster) addNodes(count, rackCount int) {
	for range count {
		name := fmt.Sprintf("node-%d", len(c.nodes))
		n := &fakeNode{cluster: c, disk: memhost.NewDisk(), heartbeat: &wire.Heartbeat{
			NodeId: uint64(id.HashNodeName(name)), Name: name, Address: name + ":7410", Rack: fmt.Sprintf("rack-%d", len(c.nodes)%rackCount),
			StoreId: c.random.Uint64(), Incarnation: c.random.Uint64(), StoreListVersion: &wire.StoreListVersion{},
		}}
		c.nodes, c.nodesByID[n.getID()] = append(c.nodes, n), n
		c.sendHeartbeat(n)
	}
}

func (c *fakeCluster) Propose(command []byte) { c.proposals = append(c.proposals, command) }

func (c *fakeCluster) ConfirmLeadership(done func()) { c.deliveries = append(c.deliveries, done) }

func (c *fakeCluster) SendCommands(node id.Node, replicaCommands *wire.ReplicaCommands) {
	n := c.nodesByID[node]
	c.replicaCommands = append(c.replicaCommands, replicaCommands.ReplicaCommands...)
	c.deliveries = append(c.deliveries, func() {
		if n.isDown || n.isMuted || !n.heartbeat.Active || replicaCommands.StoreId != n.heartbeat.StoreId || replicaCommands.Generation < n.heartbeat.Generation {
			return
		}
		n.heartbeat.Generation = replicaCommands.Generation
		n.saveStoreList(replicaCommands.StoreList)
		if replicaCommands.InventoryId != 0 {
			c.leader.HandleResponses(c.now, &wire.ReplicaResponses{
				NodeId: uint64(node), StoreId: replicaCommands.StoreId, InventoryId: replicaCommands.InventoryId, MembershipReport: n.makeMembershipReport(replicaCommands),
				ReplicaResponses: n.listInventory(), QuarantinedStores: n.quarantinedStores,
			})
		}
		for _, command := range replicaCommands.ReplicaCommands {
			if c.dropsCommand != nil && c.dropsCommand(n, command) {
				continue
			}
			n.executeCommand(proto.CloneOf(command))
		}
	})
}

func (c *fakeCluster) sendResponse(n *fakeNode, response *wire.ReplicaResponse) {
	if c.dropsResponse == nil || !c.dropsResponse(n, response) {
		c.leader.HandleResponses(c.now, &wire.ReplicaResponses{NodeId: n.heartbeat.NodeId, StoreId: n.heartbeat.StoreId, ReplicaResponses: []*wire.ReplicaResponse{response}})
	}
}

func (c *fakeCluster) sendHeartbeat(n *fakeNode) {
	if n.isDown || n.isMuted {
		return
	}
	if n.heartbeatTime != 0 {
		n.heartbeat.ManagerContactDuration += int64(min(c.now-n.heartbeatTime, liveness.MaxContactGap))
	}
	n.heartbeatTime = c.now
	c.leader.HandleHeartbeat(c.now, proto.CloneOf(n.heartbeat), func(response *wire.HeartbeatResponse) {
		if response.Admission == wire.Admission_ADMISSION_RESTART_REQUIRED && response.Incarnation == n.heartbeat.Incarnation {
			if !n.mayRestart {
				c.t.Errorf("the manager requires a restart of %s, whose mayRestart is false", n.heartbeat.Name)
			}
			n.mayRestart = false
			c.deliveries = append(c.deliveries, func() {
				c.killNodes(n)
				c.startNodes(n)
			})
		}
		if n.response = response; response.Admission != wire.Admission_ADMISSION_ADMITTED || response.Incarnation != n.heartbeat.Incarnation {
			return
		}
		n.heartbeat.ClusterId, n.heartbeat.Generation = response.ClusterId, response.Generation
		n.heartbeat.AdmissionNumber = response.AdmissionNumber
		n.getHost().SetAdmissionNumber(response.AdmissionNumber)
		if !n.heartbeat.Active {
			n.activateReplicas(response.ReplicaAdmission)
			c.deliveries = append(c.deliveries, func() { c.sendHeartbeat(n) })
		}
	})
}

// runStep delivers everything in flight, or else advances the time to the next deadline.
func (c *fakeCluster) runStep() {
	deadline := c.leader.Flush(c.now)
	if c.holdsCommands && len(c.deliveries) == 0 || len(c.proposals)+len(c.deliveries) == 0 {
		c.now = max(c.now, min(deadline, c.nextHeartbeat))
	}
	c.now += messageDuration
	for ; !c.holdsCommands && len(c.proposals) > 0; c.proposals = c.proposals[1:] {
		if err := c.state.Apply(c.proposals[0]); err != nil {
			c.t.Fatal(err)
		}
	}
	deliveries := c.deliveries
	c.deliveries = nil
	for _, deliver := range deliveries {
		deliver()
	}
	c.tickNodes()
	c.runNodes()
	if c.now >= c.nextHeartbeat {
		c.nextHeartbeat = c.now + time.Second
		for _, n := range c.nodes {
			c.sendHeartbeat(n)
		}
	}
}

func (c *fakeCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.runStep()
	}
}

// runUntil returns the simulated time that passed.
func (c *fakeCluster) runUntil(timeout time.Duration, description string, isDone func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for c.runStep(); !isDone(); c.runStep() {
		if c.now > start+timeout {
			c.t.Fatalf("waited %v until %s; status is {%v}", timeout, description, c.getStatus())
		}
	}
	return c.now - start
}

func (c *fakeCluster) getStatus() *keelsonv1.GetStatusResponse { return c.leader.GetStatus(c.now) }

func (c *fakeCluster) runUntilAvailable() time.Duration {
	c.t.Helper()
	return c.runUntil(30*time.Second, "every partition has a primary", func() bool {
		s := c.getStatus()
		return s.GetPartitionCount() > 0 && s.PartitionsWithoutPrimary+s.ReconfigurationsActive == 0
	})
}

// runUntilIdle runs until the cluster is healthy and has not changed for longer than any delay of the balancer.
func (c *fakeCluster) runUntilIdle() {
	c.t.Helper()
	var total uint64
	changeTime := c.now
	c.runUntil(time.Hour, "the cluster is idle", func() bool {
		s := c.getStatus()
		if s.GetPartitionCount() == 0 || s.ReconfigurationsTotal != total || len(c.leader.work.Active) > 0 || s.PartitionsUnderReplicated+s.CopiesQueued > 0 {
			total, changeTime = s.GetReconfigurationsTotal(), c.now
		}
		return c.now > changeTime+30*time.Second
	})
}

// replaceLeader starts a new term on a State that is restored from a snapshot. Unapplied commands are lost.
func (c *fakeCluster) replaceLeader() {
	snapshot, err := c.state.Capture().Encode()
	c.state = state.NewState(c.state.Identity)
	if err != nil || c.state.Restore(snapshot) != nil {
		c.t.Fatalf("the snapshot cannot be restored (error: %v)", err)
	}
	c.proposals, c.leader = nil, NewLeader(c.now, c.state, c.options, c, c.random)
	for _, n := range c.nodes {
		c.leader.SetAlive(c.now, n.getID(), !n.isDown)
	}
}

// rebuildManager replaces the manager with an empty one, whose generation follows those of the nodes that it can hear.
func (c *fakeCluster) rebuildManager(nonce uint64) {
	var highest id.Generation
	for _, n := range c.nodes {
		if !n.isDown && !n.isMuted {
			highest = max(highest, id.Generation(n.heartbeat.Generation))
		}
	}
	c.state, c.deliveries = state.NewState(state.Identity{ClusterID: testClusterID, Generation: highest.MakeNext(nonce), Rebuilt: true}), nil
	c.replaceLeader()
}

func (c *fakeCluster) killNodes(nodes ...*fakeNode) {
	for _, n := range nodes {
		n.heartbeat.MarkedIncarnations = append(n.heartbeat.MarkedIncarnations, n.heartbeat.Incarnation)
		n.isDown, n.heartbeat.Active, n.heartbeat.Stopping, n.heartbeat.Incarnation = true, false, false, c.random.Uint64()
		n.heartbeat.RecoveredPosition = n.heartbeat.DurablePosition
		n.heartbeatTime, n.heartbeat.ManagerContactDuration = 0, 0
		n.restartReplicas()
		c.leader.SetAlive(c.now, n.getID(), false)
	}
}

// cutPower is killNodes that also discards the memory marks.
func (c *fakeCluster) cutPower(nodes ...*fakeNode) {
	c.killNodes(nodes...)
	for _, n := range nodes {
		n.heartbeat.MarkedIncarnations = nil
		n.doubtLevel = max(n.doubtLevel, wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN)
	}
}

// replaceWithCopy is cutPower that also gives the files of n another identity.
func (c *fakeCluster) replaceWithCopy(n *fakeNode) {
	c.cutPower(n)
	n.doubtLevel, n.heartbeat.Suspected = wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED, true
}

func (c *fakeCluster) startNodes(nodes ...*fakeNode) {
	for _, n := range nodes {
		n.isDown = false
		c.sendHeartbeat(n)
		c.leader.SetAlive(c.now, n.getID(), true)
	}
}

func (c *fakeCluster) wipeNode(n *fakeNode) {
	n.heartbeat.StoreId, n.heartbeat.ClusterId, n.heartbeat.Generation = c.random.Uint64(), 0, 0
	n.disk = memhost.NewDisk()
	n.restartReplicas()
}

func (c *fakeCluster) getPartition(index int) *view.Partition {
	return c.leader.tables.FindTable("").Partitions[index]
}

// listVoters returns the nodes of a partition's voters, the primary first.
func (c *fakeCluster) listVoters(index int) []*fakeNode {
	p := c.getPartition(index)
	var voters []*fakeNode
	for _, m := range p.Voters {
		voters = append(voters, c.nodesByID[m.Node])
	}
	slices.SortStableFunc(voters, func(a, b *fakeNode) int { return view.OrderTrueFirst(a.getID() == p.Primary, b.getID() == p.Primary) })
	return voters
}

func (c *fakeCluster) listOthers(excluded ...*fakeNode) []*fakeNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *fakeNode) bool { return slices.Contains(excluded, n) })
}

func (c *fakeCluster) requireWrite(index int) {
	c.t.Helper()
	if !c.writeEntry(c.getPartition(index).ID) {
		c.t.Fatalf("partition %d refused a write; status is {%v}", index, c.getStatus())
	}
}

// invokeMethod runs an admin call to its end. It returns the response, and on success decodes its body into result.
func (c *fakeCluster) invokeMethod(method string, request, result proto.Message) *wire.Response {
	c.t.Helper()
	body, err := proto.Marshal(request)
	var response *wire.Response
	c.leader.HandleAdmin(c.now, &wire.Invocation{Method: method, Body: body}, func(r *wire.Response) { response = r })
	c.runUntil(10*time.Second, method+" is answered", func() bool { return response != nil })
	if err != nil || result != nil && (response.Code != wire.Code_CODE_OK || proto.Unmarshal(response.Body, result) != nil) {
		c.t.Fatalf("%s failed with %v: %s (error: %v)", method, response.Code, response.Message, err)
	}
	return response
}

func (c *fakeCluster) drainNode(n *fakeNode, keepsReplicas bool) *keelsonv1.DrainNodeResponse {
	c.t.Helper()
	response := &keelsonv1.DrainNodeResponse{}
	c.invokeMethod("DrainNode", &keelsonv1.DrainNodeRequest{Node: n.heartbeat.Name, KeepReplicas: keepsReplicas}, response)
	return response
}

// dropCommands drops the commands of one type from now on, and returns a function that reports whether it has dropped one.
func (c *fakeCluster) dropCommands(commandType wire.CommandType) (hasDropped func() bool) {
	count := 0
	c.dropsCommand = func(_ *fakeNode, command *wire.ReplicaCommand) bool {
		if command.Type == commandType {
			count++
		}
		return command.Type == commandType
	}
	return func() bool { return count > 0 }
}

// dropResponses is dropCommands for responses.
func (c *fakeCluster) dropResponses(responseType wire.ResponseType) (hasDropped func() bool) {
	count := 0
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		if response.Type == responseType {
			count++
		}
		return response.Type == responseType
	}
	return func() bool { return count > 0 }
}

// requireNoObsoleteReplicas requires that every running node stores exactly the replicas that the records name.
func (c *fakeCluster) requireNoObsoleteReplicas() {
	c.t.Helper()
	for _, n := range c.nodes {
		if expected := len(c.leader.nodes.GetNode(n.getID()).Partitions); !n.isDown && n.countReplicas() != expected {
			c.t.Errorf("%s stores %d replicas, expected %d", n.heartbeat.Name, n.countReplicas(), expected)
		}
	}
}
