package leader

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/manager/admin"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func requireText(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Errorf("%q does not contain %q", text, expected)
	}
}

func TestInvalidCallsNameCauseAndChangeNothing(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	const invalid, missing, refused = wire.Code_CODE_INVALID_ARGUMENT, wire.Code_CODE_NOT_FOUND, wire.Code_CODE_FAILED_PRECONDITION
	voter, other := c.listVoters(0)[1].heartbeat.Name, c.listOthers(c.listVoters(0)...)[0].heartbeat.Name
	largeSettings := &keelsonv1.TableSettings{Origin: &keelsonv1.TableOrigin{BackupId: strings.Repeat("a", 2000)}}
	before := encodeWithoutSequence(t, c.state)
	for _, test := range []struct {
		request proto.Message
		code    wire.Code
		text    string
	}{
		{&keelsonv1.CreateTableRequest{Name: "a b", PartitionCount: 1}, invalid, `"a b"`},
		{&keelsonv1.CreateTableRequest{Name: "a"}, invalid, "partition count is 0"},
		{&keelsonv1.CreateTableRequest{Name: "a", PartitionCount: 1, ReplicaCount: 2}, invalid, "replica count is 2"},
		{&keelsonv1.CreateTableRequest{Name: "a", PartitionCount: 1, ReplicaCount: 5}, refused, "only 4 are up"},
		{&keelsonv1.CreateTableRequest{Name: "a", PartitionCount: 100_000}, wire.Code_CODE_RESOURCE_EXHAUSTED, "75000 replicas"},
		{&keelsonv1.CreateTableRequest{Name: "default", PartitionCount: 1}, wire.Code_CODE_ALREADY_EXISTS, "already exists"},
		{&keelsonv1.CreateTableRequest{Name: "a", PartitionCount: 1, Settings: largeSettings}, invalid, "the limit is 1024 bytes"},
		{&keelsonv1.SetReplicasRequest{ReplicaCount: 6}, invalid, "replica count is 6"},
		{&keelsonv1.DropTableRequest{}, invalid, "empty"},
		{&keelsonv1.DropTableRequest{Table: "a"}, missing, `table "a"`},
		{&keelsonv1.DrainNodeRequest{Node: "a"}, missing, `node "a"`},
		{&keelsonv1.RemoveNodeRequest{Node: voter}, refused, "drain it first"},
		{&keelsonv1.PlanUpgradeRequest{BatchPercent: 101}, invalid, "101"},
		{&keelsonv1.DescribePartitionRequest{Partition: 1}, missing, "0 to 0"},
		{&keelsonv1.MovePrimaryRequest{Node: other}, refused, "not a voter"},
		{&keelsonv1.ForceRecoverRequest{Confirm: true}, refused, "has not lost its quorum"},
		{&keelsonv1.GetRequest{}, invalid, "unknown admin method"},
	} {
		method := strings.TrimSuffix(string(test.request.ProtoReflect().Descriptor().Name()), "Request")
		response := c.invokeMethod(method, test.request, nil)
		testutil.RequireValue(t, "the code of "+method, response.Code, test.code)
		requireText(t, response.Message, test.text)
	}
	testutil.RequireValue(t, "the state", encodeWithoutSequence(t, c.state), before)
}

// encodeWithoutSequence leaves out the command sequence, which the empty command that confirms an answer raises.
func encodeWithoutSequence(t *testing.T, state *state.State) string {
	snapshot := state.Capture()
	snapshot.Command.Sequence = 0
	encoded, err := snapshot.Encode()
	testutil.RequireNoError(t, err)
	return string(encoded)
}

func TestStopInterruptsUncommittedCall(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	var codes []wire.Code
	body, _ := (&keelsonv1.DropTableRequest{Table: "default"}).MarshalVT()
	c.leader.HandleAdmin(c.now, &wire.Invocation{Method: "DropTable", Body: body}, func(r *wire.Response) { codes = append(codes, r.Code) })
	c.leader.Stop()
	c.runFor(time.Second)
	if !slices.Equal(codes, []wire.Code{wire.Code_CODE_INTERRUPTED}) {
		t.Errorf("the answers are %v", codes)
	}
}

func TestDrainWaitsAndSaysWhy(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{})
	requireText(t, c.drainNode(c.nodes[0], false).Blockers[0], "has no node to move to")
	c.addNodes(1, 3)
	c.runUntilIdle()
	testutil.RequireValue(t, "the drain's completion", c.drainNode(c.nodes[0], false).Complete, true)

	// Of two nodes that share every partition, only the first to be drained may stop.
	c.drainNode(c.nodes[1], true)
	c.drainNode(c.nodes[2], true)
	c.runFor(time.Second)
	testutil.RequireValue(t, "the first drain's completion", c.drainNode(c.nodes[1], true).Complete, true)
	second := c.drainNode(c.nodes[2], true)
	testutil.RequireValue(t, "the second drain's completion", second.Complete, false)
	requireText(t, second.Blockers[0], "node-1 is draining")
	c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: "node-1"}, &keelsonv1.UndrainNodeResponse{})
	testutil.RequireValue(t, "the second drain's completion", c.drainNode(c.nodes[2], true).Complete, true)
}

func TestRemovedNodeStaysRemoved(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{})
	voters := c.listVoters(0)
	request := &keelsonv1.RemoveNodeRequest{Node: voters[0].heartbeat.Name}
	c.killNodes(voters[:2]...)
	requireText(t, c.invokeMethod("RemoveNode", request, nil).Message, "has no quorum without")
	c.startNodes(voters[1])
	c.runUntilAvailable()
	c.invokeMethod("RemoveNode", request, &keelsonv1.RemoveNodeResponse{})
	c.runUntil(5*time.Second, "the replica is replaced", func() bool { return c.getStatus().CopiesTotal == 1 })
	c.replaceLeader()
	c.startNodes(voters[0])
	c.runFor(time.Second)
	testutil.RequireValue(t, "the admission", voters[0].response.Admission, wire.Admission_ADMISSION_REFUSED)
	c.wipeNode(voters[0])
	c.runFor(2 * time.Second)
	testutil.RequireValue(t, "the number of nodes that are up", c.getStatus().NodeCount-c.getStatus().NodesDown, 5)
}

func TestUpgradeBatchesKeepEveryQuorum(t *testing.T) {
	c := startCluster(t, 60, 4, 300, view.Options{})
	plan := &keelsonv1.PlanUpgradeResponse{}
	c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{BatchPercent: 10}, plan)
	nodeCount := 0
	for _, batch := range plan.Batches {
		nodeCount += len(batch.Nodes)
		for index := range 300 {
			stopped := slices.DeleteFunc(c.listVoters(index), func(n *fakeNode) bool { return !slices.Contains(batch.Nodes, n.heartbeat.Name) })
			if len(stopped) > 1 || len(batch.Nodes) > 6 {
				t.Fatalf("the batch %v stops %d voters of partition %d", batch.Nodes, len(stopped), index)
			}
		}
	}
	if nodeCount != 60 || len(plan.Batches) > 12 {
		t.Errorf("the plan has %d nodes in %d batches", nodeCount, len(plan.Batches))
	}
	c.killNodes(c.nodes[0])
	c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{}, plan)
	requireText(t, plan.Blockers[0], "node-0 is down")
}

func TestMovePrimaryUpdatesRouting(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	routes := routing.New()
	testutil.RequireValue(t, "the error of the full update", routes.Apply(c.state.MakeRoutingUpdate(0, 0)), nil)
	target := c.listVoters(0)[2]
	c.invokeMethod("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: target.heartbeat.Name}, &keelsonv1.MovePrimaryResponse{})
	delta := c.state.MakeRoutingUpdate(id.Generation(routes.GetGeneration()), routes.GetVersion())
	testutil.RequireValue(t, "the route count of the delta", len(delta.Partitions), 1)
	testutil.RequireValue(t, "the error of the delta", routes.Apply(delta), nil)
	route, _ := routes.GetRoute(c.getPartition(0).ID)
	testutil.RequireValue(t, "the routed primary", route.Primary, target.getID())
	c.replaceLeader()
	testutil.RequireValue(t, "the routing version after a restore", c.state.GetRoutingVersion(), routes.GetVersion())
}

func TestDropReachesNodeThatWasDown(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	c.killNodes(c.nodes[0])
	c.invokeMethod("DropTable", &keelsonv1.DropTableRequest{Table: "default"}, &keelsonv1.DropTableResponse{})
	c.replaceLeader()
	c.startNodes(c.nodes[0])
	c.runFor(time.Second)
	testutil.RequireValue(t, "the table count", c.getStatus().TableCount, 0)
	c.requireNoObsoleteReplicas()
}

func TestLostQuorumIsExplainedAndRecoveredOnlyOnRequest(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{})
	voters := c.listVoters(0)
	c.startCopyInPlace(0, voters[1])
	c.killNodes(voters[:2]...)
	c.holdsCopies = false
	c.runFor(time.Hour)
	description := &keelsonv1.DescribePartitionResponse{}
	c.invokeMethod("DescribePartition", &keelsonv1.DescribePartitionRequest{}, description)
	requireText(t, description.Problem, voters[0].heartbeat.Name+" is down")
	requireText(t, description.Remedy, "Start 1 of these nodes")
	plan, health := &keelsonv1.ForceRecoverResponse{}, &keelsonv1.GetPartitionMapResponse{}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, plan)
	testutil.RequireValue(t, "the survivors", strings.Join(plan.SurvivingNodes, ","), voters[2].heartbeat.Name)
	c.invokeMethod("GetPartitionMap", &keelsonv1.GetPartitionMapRequest{}, health)
	testutil.RequireValue(t, "the health after a dry run", keelsonv1.PartitionHealth(health.Health[0]), keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM)

	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, plan)
	c.runUntilIdle()
	c.requireWrite(0)
	firstCount := c.getPartition(0).RecoveryCount

	// The count still rises when every replica and the manager's state are lost.
	c.killNodes(c.listVoters(0)...)
	c.startNodes(voters[1])
	c.rebuildManager(1)
	// The recovery quarantines the incomplete replica, so its node cannot take a new one.
	c.addNodes(3, 7)
	c.continueWithout(c.nodes...)
	c.runFor(time.Minute)
	requireText(t, c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, nil).Message, "allow_empty")
	clear(c.acknowledged)
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true, AllowEmpty: true}, plan)
	c.runUntilIdle()
	if count := c.getPartition(0).RecoveryCount; firstCount == 0 || count <= firstCount {
		t.Errorf("the recovery counts are %d and then %d", firstCount, count)
	}
	c.requireWrite(0)
}

func TestCopyReportsProgressAndTimeLeft(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	c.holdsCopies = true
	start := c.now
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		response.TotalBytes, response.CopiedBytes = 100e6, uint64((c.now-start).Seconds()*1e6)
		return false
	}
	c.drainNode(c.listVoters(0)[1], false)
	c.runFor(20 * time.Second)
	operations := &keelsonv1.ListOperationsResponse{}
	c.invokeMethod("ListOperations", &keelsonv1.ListOperationsRequest{}, operations)
	for _, seconds := range []float64{operations.Copies[0].SecondsLeft, c.getStatus().CopySecondsLeft} {
		if seconds < 79 || seconds > 82 {
			t.Errorf("the estimate is %.1f s, expected 80 s", seconds)
		}
	}
}

func TestBalancingDoesNotUndoMovePrimary(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{})
	for index := range uint32(3) {
		c.invokeMethod("MovePrimary", &keelsonv1.MovePrimaryRequest{Partition: index, Node: "node-0"}, &keelsonv1.MovePrimaryResponse{})
	}
	c.runFor(admin.PinDuration - time.Minute)
	testutil.RequireValue(t, "the primary count", c.leader.nodeHandler.ListNodes().Nodes[0].PrimaryCount, 3)
	c.runUntilIdle()
	testutil.RequireValue(t, "the primary count after the pins end", c.leader.nodeHandler.ListNodes().Nodes[0].PrimaryCount, 1)
}

func TestMovePrimaryFailsWhenTargetDies(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	target := c.listVoters(0)[1]
	c.replicaCommands, c.dropsCommand = nil, func(*fakeNode, *wire.ReplicaCommand) bool {
		c.killNodes(target)
		return false
	}
	response := c.invokeMethod("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: target.heartbeat.Name}, nil)
	requireText(t, response.Message, target.heartbeat.Name+" is down")
	testutil.RequireValue(t, "the command count", len(c.replicaCommands), 1)
}
