package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/manager/admin"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makePauseRequest(isPaused bool) *keelsonv1.UpdateTableRequest {
	return &keelsonv1.UpdateTableRequest{Settings: &keelsonv1.TableSettings{WorkflowsPaused: isPaused}, Fields: []string{"workflows_paused"}}
}

// requireSettings runs until the manager counts no partition with earlier settings, and then asks the primaries.
func (c *fakeCluster) requireSettings(isPaused bool) {
	c.t.Helper()
	c.runUntil(30*time.Second, "every partition has the settings", func() bool {
		tables := c.leader.tableHandler.ListTables().Tables
		return len(tables) == 1 && tables[0].PartitionsUpdating+tables[0].PartitionsWithoutPrimary == 0
	})
	for index := range c.leader.tables.FindTable("").Partitions {
		p := c.getPartition(index)
		primary, _ := c.nodesByID[p.Primary].host.FindPrimary(p.ID)
		testutil.RequireValue(c.t, "workflows_paused of "+p.GetName(), primary.GetTable().Settings.GetWorkflowsPaused(), isPaused)
	}
}

func TestSettingsReachEveryPrimary(t *testing.T) {
	c := startCluster(t, 5, 5, reconfigure.MinWindowCapacity, view.Options{})
	c.runUntilIdle()
	var primaries []id.Node
	for index := range reconfigure.MinWindowCapacity {
		primaries = append(primaries, c.getPartition(index).Primary)
	}
	c.invokeMethod("UpdateTable", makePauseRequest(true), &keelsonv1.UpdateTableResponse{})
	c.requireSettings(true)
	for index, expected := range primaries {
		testutil.RequireValue(t, "the primary after the change", c.getPartition(index).Primary, expected)
	}

	c.rebuildManager(1)
	c.runUntilIdle()
	c.requireSettings(true)

	c.invokeMethod("UpdateTable", makePauseRequest(false), &keelsonv1.UpdateTableResponse{})
	c.replaceLeader()
	c.killNodes(c.nodes[0])
	c.requireSettings(false)
}

func TestUpdateTableRefusesUnknownAndMissingFields(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	for _, fields := range [][]string{nil, {"paused"}} {
		response := c.invokeMethod("UpdateTable", &keelsonv1.UpdateTableRequest{Fields: fields}, nil)
		testutil.RequireValue(t, "the code", response.Code, wire.Code_CODE_INVALID_ARGUMENT)
	}
}

func TestCreateTableRefusesVersionEpochThatSetsTheExpiryBit(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	settings := &keelsonv1.TableSettings{Origin: &keelsonv1.TableOrigin{VersionEpoch: 1 << 15}}
	response := c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "restored", PartitionCount: 1, Settings: settings}, nil)
	testutil.RequireValue(t, "the message", response.Message, "origin.version_epoch is 32768; it must be below 30720")
}

func TestChangeDuringRebuildRevertsNoSetting(t *testing.T) {
	c := startCluster(t, 5, 5, 8, view.Options{})
	c.invokeMethod("SetReplicas", &keelsonv1.SetReplicasRequest{ReplicaCount: 4}, &keelsonv1.SetReplicasResponse{})
	c.runUntilIdle()
	c.killNodes(c.nodes[0])
	c.invokeMethod("UpdateTable", makePauseRequest(true), &keelsonv1.UpdateTableResponse{})
	c.requireSettings(true)
	c.runFor(10 * time.Second)
	c.killNodes(c.nodes[1:]...)
	c.startNodes(c.nodes[0])
	c.rebuildManager(1)
	c.runFor(time.Second)
	c.invokeMethod("UpdateTable", &keelsonv1.UpdateTableRequest{
		Settings: &keelsonv1.TableSettings{NodeOperationsPerSecond: 1}, Fields: []string{"node_operations_per_second"},
	}, nil)
	c.invokeMethod("SetReplicas", &keelsonv1.SetReplicasRequest{ReplicaCount: 3}, nil)
	c.startNodes(c.nodes[1:]...)
	c.runUntilIdle()
	c.requireSettings(true)
}

func TestForcedRecoveryOfRestoringTableIsRefused(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{
		Name: "copy", PartitionCount: 1, Settings: &keelsonv1.TableSettings{Restoring: true},
	}, &keelsonv1.CreateTableResponse{})
	c.runUntilIdle()
	c.killNodes(c.nodes[1:]...)
	response := c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Table: "copy", Confirm: true}, nil)
	requireText(t, response.Message, "restore it again")
}

func TestPartitionsThatRebuildHasNotFoundCountAsUpdating(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.leader.rebuilder.DiscoverTable(&wire.Table{Id: 7, Name: "found", PartitionCount: 4, ReplicaCount: 3, Revision: 2, SettingsRevision: 2})
	testutil.RequireValue(t, "the updating count", c.leader.tables.FindTable("found").DescribeTable().PartitionsUpdating, 4)
}

// invokeUpdateAttempt runs one attempt of the UpdateTable call with sequence.
func (c *fakeCluster) invokeUpdateAttempt(sequence uint64, request *keelsonv1.UpdateTableRequest) (response *wire.Response) {
	c.t.Helper()
	body, err := request.MarshalVT()
	testutil.RequireNoError(c.t, err)
	invocation := &wire.Invocation{Method: "UpdateTable", Body: body, Session: &wire.Session{Id: 1, Sequence: sequence}}
	c.leader.HandleAdmin(c.now, invocation, func(r *wire.Response) { response = r })
	c.runUntil(10*time.Second, "UpdateTable is answered", func() bool { return response != nil })
	return response
}

// A client repeats an attempt that has no result, and the manager applies it again if it has forgotten the call by then.
func TestUpdateTableWithoutQuorumIsAnsweredAtCommit(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.killNodes(c.nodes[1:]...)
	for sequence, isPaused := range []bool{true, true, false} {
		response, result := c.invokeUpdateAttempt(uint64(sequence+1), makePauseRequest(isPaused)), &keelsonv1.UpdateTableResponse{}
		testutil.RequireValue(t, "the code without a quorum", response.Code, wire.Code_CODE_OK)
		testutil.RequireNoError(t, result.UnmarshalVT(response.Body))
		testutil.RequireValue(t, "partitions_updating", result.Table.PartitionsUpdating, 1)
		c.replaceLeader()
	}
	c.startNodes(c.nodes[1:]...)
	testutil.RequireValue(t, "the code of a delayed attempt", c.invokeUpdateAttempt(1, makePauseRequest(true)).Code, wire.Code_CODE_OK)
	c.requireSettings(false)
}

func TestWaitingUpdatesLeaveRoomForOtherAdminCalls(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.killNodes(c.nodes[1:]...)
	body, err := makePauseRequest(true).MarshalVT()
	testutil.RequireNoError(t, err)
	for range admin.MaxCallCount {
		c.leader.HandleAdmin(c.now, &wire.Invocation{Method: "UpdateTable", Body: body}, func(*wire.Response) {})
	}
	c.runFor(time.Second)
	c.invokeMethod("ListNodes", &keelsonv1.ListNodesRequest{}, &keelsonv1.ListNodesResponse{})
}

func TestDelayedChangeSparesLaterTableWithItsName(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	tableID := c.leader.tableHandler.ListTables().Tables[0].Id
	c.invokeMethod("DropTable", &keelsonv1.DropTableRequest{Table: "default"}, &keelsonv1.DropTableResponse{})
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "default", PartitionCount: 1}, &keelsonv1.CreateTableResponse{})
	update := makePauseRequest(true)
	update.TableId = tableID
	testutil.RequireValue(t, "the code of UpdateTable", c.invokeMethod("UpdateTable", update, nil).Code, wire.Code_CODE_NOT_FOUND)
	resize := &keelsonv1.SetReplicasRequest{TableId: tableID, ReplicaCount: 1}
	testutil.RequireValue(t, "the code of SetReplicas", c.invokeMethod("SetReplicas", resize, nil).Code, wire.Code_CODE_NOT_FOUND)
	testutil.RequireValue(t, "the replica count", c.leader.tableHandler.ListTables().Tables[0].ReplicaCount, 3)
	c.requireSettings(false)
}

// runWithPendingUpdates runs until isDone. Each command takes a second to commit, and every commit leaves a later change
// of the default table in flight.
func (c *fakeCluster) runWithPendingUpdates(description string, isDone func() bool) {
	c.t.Helper()
	const timeout = 30 * time.Second
	start := c.now
	var commitTimes []time.Duration
	c.holdsCommands = true
	for count := uint32(1); !isDone(); count++ {
		if c.now > start+timeout {
			c.t.Fatalf("waited %v until %s", timeout, description)
		}
		body, err := (&keelsonv1.UpdateTableRequest{
			Settings: &keelsonv1.TableSettings{NodeOperationsPerSecond: count}, Fields: []string{"node_operations_per_second"}, SkipWait: true,
		}).MarshalVT()
		testutil.RequireNoError(c.t, err)
		c.leader.HandleAdmin(c.now, &wire.Invocation{Method: "UpdateTable", Body: body}, func(*wire.Response) {})
		c.runFor(view.TickInterval)
		for len(commitTimes) < len(c.proposals) {
			commitTimes = append(commitTimes, c.now+time.Second)
		}
		for _, command := range c.replicaCommands {
			if sent := command.Configuration.GetTable(); sent != nil && sent.Revision > c.state.Tables[id.Table(sent.Id)].Table.Revision {
				c.t.Fatalf("a %v command has the uncommitted table {%v}", command.Type, sent)
			}
		}
		for ; len(commitTimes) > 0 && commitTimes[0] <= c.now; commitTimes, c.proposals = commitTimes[1:], c.proposals[1:] {
			testutil.RequireNoError(c.t, c.state.Apply(c.proposals[0]))
		}
	}
	c.holdsCommands = false
}

func TestFrequentUpdatesDelayNoFailover(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	primary := c.listVoters(0)[0]
	c.killNodes(primary)
	c.runWithPendingUpdates("another voter is the primary", func() bool { return c.listVoters(0)[0] != primary })
}

func TestFrequentUpdatesDelayNoTableCreation(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	created := c.leader.tables.CreateTable("orders", layout.NewLeaves(layout.New(1)), 3, nil)
	c.runWithPendingUpdates("the new table has a primary", func() bool { return created.UnavailableCount == 0 })
}
