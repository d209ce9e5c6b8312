package leader

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const recordCapacity = 4096

// prepareCall returns what each attempt of a new call sends.
func (c *fakeCluster) prepareCall(method string, request proto.Message) *wire.Invocation {
	c.t.Helper()
	session := &wire.Session{Id: c.random.Uint64(), Sequence: 1, AdminHorizon: &wire.AdminHorizon{}}
	c.invokeMethod("GetAdminHorizon", nil, session.AdminHorizon)
	body, err := proto.Marshal(request)
	testutil.RequireNoError(c.t, err)
	return &wire.Invocation{Method: method, Body: body, Session: session}
}

func (c *fakeCluster) requireAttemptCode(invocation *wire.Invocation, expected wire.Code) {
	c.t.Helper()
	var response *wire.Response
	c.leader.HandleAdmin(c.now, invocation, func(r *wire.Response) { response = r })
	c.runUntil(15*time.Second, invocation.Method+" is answered", func() bool { return response != nil })
	if response.Code != expected {
		c.t.Fatalf("%s has the code %v, expected %v: %s", invocation.Method, response.Code, expected, response.Message)
	}
}

func (c *fakeCluster) runOtherCalls(count int) {
	for range count {
		c.requireAttemptCode(c.prepareCall("PlanUpgrade", nil), wire.Code_CODE_OK)
	}
}

func (c *fakeCluster) requirePaused(expected bool) {
	c.t.Helper()
	settings := c.leader.tables.FindTable("").Info.Settings
	testutil.RequireValue(c.t, "workflows_paused", settings.GetWorkflowsPaused(), expected)
}

// A paused node forwards the call a minute after its command was interrupted.
func TestDelayedCallOfInterruptedCommandStartsNoSplit(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	call := c.prepareCall("SplitTable", &keelsonv1.SplitTableRequest{PartitionCount: 2})
	c.runFor(time.Minute)
	c.requireAttemptCode(call, wire.Code_CODE_OK)
	c.runUntilIdle()
	var violation error
	if count := len(c.listLeaves("default")); count != 1 {
		violation = fmt.Errorf("the table has %d partitions, expected 1", count)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestDelayedAttemptRevertsNoLaterChange(t *testing.T) {
	for name, test := range map[string]struct {
		intervene func(c *fakeCluster)
		expected  wire.Code
	}{
		"record is the oldest": {func(c *fakeCluster) { c.runOtherCalls(recordCapacity - 2) }, wire.Code_CODE_OK},
		"record is evicted":    {func(c *fakeCluster) { c.runOtherCalls(recordCapacity - 1) }, wire.Code_CODE_OUTCOME_UNKNOWN},
		"manager is rebuilt": {func(c *fakeCluster) {
			c.rebuildManager(9)
			c.runUntilIdle()
			c.runOtherCalls(3)
		}, wire.Code_CODE_OUTCOME_UNKNOWN},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			c.runOtherCalls(2)
			pause := c.prepareCall("UpdateTable", makePauseRequest(true))
			c.requireAttemptCode(pause, wire.Code_CODE_OK)
			c.requireAttemptCode(c.prepareCall("UpdateTable", makePauseRequest(false)), wire.Code_CODE_OK)
			c.runUntilIdle()
			test.intervene(c)
			for range 2 {
				c.requireAttemptCode(pause, test.expected)
				c.requirePaused(false)
				c.replaceLeader()
			}
		})
	}
}

func TestFirstAttemptRunsWhileNoLaterRecordIsEvicted(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.runOtherCalls(5)
	pause := c.prepareCall("UpdateTable", makePauseRequest(true))
	c.runOtherCalls(recordCapacity)
	c.replaceLeader()
	c.requireAttemptCode(pause, wire.Code_CODE_OK)
	c.requirePaused(true)
}

func TestManagerBehindHorizonRunsNoCall(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	pause := c.prepareCall("UpdateTable", makePauseRequest(true))
	pause.Session.AdminHorizon.CallCount++
	c.requireAttemptCode(pause, wire.Code_CODE_OUTCOME_UNKNOWN)
	c.requirePaused(false)
}

func TestRecordsHaveNoIndexBeforeFinalization(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{ClusterVersion: id.ClusterVersion4})
	c.runOtherCalls(3)
	pause := c.prepareCall("UpdateTable", makePauseRequest(true))
	testutil.RequireValue(t, "the call count at version 4", c.state.AdminCalls.CountCalls(), 0)
	c.leader.RaiseClusterVersion(id.ClusterVersion5)
	c.runOtherCalls(2)
	c.requireAttemptCode(pause, wire.Code_CODE_OK)
	testutil.RequireValue(t, "the call count at version 5", c.state.AdminCalls.CountCalls(), 3)
}

func TestPartitionCallsSpareLaterTable(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	const droppedID = "00000000aa"
	for method, request := range map[string]proto.Message{
		"MovePrimary":       &keelsonv1.MovePrimaryRequest{TableId: droppedID, Node: "node-0"},
		"ForceRecover":      &keelsonv1.ForceRecoverRequest{TableId: droppedID, Confirm: true},
		"DiscardLostRanges": &keelsonv1.DiscardLostRangesRequest{TableId: droppedID, Confirm: true},
	} {
		c.requireAttemptCode(c.prepareCall(method, request), wire.Code_CODE_NOT_FOUND)
	}
}

func TestConcurrentAttemptsRecoverPartitionOnce(t *testing.T) {
	c, invocation := startServingBesideQuarantine(t)
	recoveryCount := c.getPartition(0).RecoveryCount
	var codes []wire.Code
	for range 2 {
		c.leader.HandleAdmin(c.now, invocation, func(r *wire.Response) { codes = append(codes, r.Code) })
	}
	c.runUntil(10*time.Second, "both attempts are answered", func() bool { return len(codes) == 2 })
	testutil.RequireValue(t, "the recovery count", c.getPartition(0).RecoveryCount, recoveryCount+1)
	testutil.RequireValue(t, "the codes", fmt.Sprint(codes), "[CODE_INTERRUPTED CODE_OK]")
}

func TestDelayedDeletionSparesLaterQuarantinedReplica(t *testing.T) {
	c, _ := startServingBesideQuarantine(t)
	listEntries := func() []*keelsonv1.QuarantineInfo {
		list := &keelsonv1.ListQuarantineResponse{}
		c.invokeMethod("ListQuarantine", nil, list)
		return list.Entries
	}
	entries := listEntries()
	deletion := c.prepareCall("DeleteQuarantine", &keelsonv1.DeleteQuarantineRequest{Id: entries[0].Id})
	c.leader.HandleAdmin(c.now, deletion, func(*wire.Response) {})
	hasDropped := c.dropCommands(wire.CommandType_COMMAND_TYPE_DELETE_QUARANTINED)
	c.runUntil(5*time.Second, "the deletion is sent", hasDropped)
	c.replaceLeader()
	c.dropsCommand = nil

	// An edited record stands for another replica under the ID of the first attempt's target.
	record := c.state.AdminCalls.FindRecord(deletion.Session)
	target := record.Body
	record.Body = []byte("1/1")
	c.replaceLeader()
	c.requireAttemptCode(deletion, wire.Code_CODE_OK)
	testutil.RequireValue(t, "the entry count after an attempt with another target", len(listEntries()), len(entries))

	record = c.state.AdminCalls.FindRecord(deletion.Session)
	record.Body, record.Complete = target, false
	c.replaceLeader()
	c.requireAttemptCode(deletion, wire.Code_CODE_OK)
	testutil.RequireValue(t, "the entry count after an attempt with the same target", len(listEntries()), len(entries)-1)
}

// The leader fails after the change of the members, and before the record of its result.
func TestInterruptedMemberChangeUndoesNoLaterOne(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	startChange := func(address string) *wire.Session {
		session := c.prepareCall("AddManager", nil).Session
		_, mayRun := c.leader.PrepareMemberChange(session, address)
		testutil.RequireValue(t, "the permission to run before the commit", mayRun, false)
		c.runFor(time.Second)
		return session
	}
	interrupted := startChange("a:1")
	c.replaceLeader()
	startChange("b:1")
	_, mayRun := c.leader.PrepareMemberChange(interrupted, "a:1")
	testutil.RequireValue(t, "the permission to run after a change of another member", mayRun, true)

	c.leader.CompleteCall(c.now, startChange("a:1"), func(*wire.Response) {})
	response, mayRun := c.leader.PrepareMemberChange(interrupted, "a:1")
	testutil.RequireValue(t, "the permission to run after a change of the same member", mayRun, false)
	testutil.RequireValue(t, "the code", response.GetCode(), wire.Code_CODE_OUTCOME_UNKNOWN)
}

// The leader fails after it has begun the move, and before the record of its result.
func TestInterruptedMoveOfPrimaryUndoesNoLaterOne(t *testing.T) {
	for laterIndex, expected := range []wire.Code{wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_OK} {
		c := startCluster(t, 3, 3, 2, view.Options{})
		voters := c.listVoters(0)
		interrupted := c.prepareCall("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: voters[1].heartbeat.Name})
		c.leader.HandleAdmin(c.now, interrupted, func(*wire.Response) {})
		c.runUntil(5*time.Second, "the move begins", c.dropCommands(wire.CommandType_COMMAND_TYPE_PROMOTE))
		c.replaceLeader()
		c.dropsCommand = nil
		later := &keelsonv1.MovePrimaryRequest{Partition: uint32(laterIndex), Node: voters[2].heartbeat.Name}
		c.runUntilAvailable()
		c.requireAttemptCode(c.prepareCall("MovePrimary", later), wire.Code_CODE_OK)
		c.requireAttemptCode(interrupted, expected)
		testutil.RequireValue(t, "the primary of partition 0", c.getPartition(0).Primary, voters[2-laterIndex].getID())
	}
}

func TestReadOnlyCallWithSessionStoresNothing(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	for _, method := range []string{"GetPartitionMap", "GetAdminHorizon", "ListNodes", "DescribePartition"} {
		c.requireAttemptCode(c.prepareCall(method, nil), wire.Code_CODE_OK)
	}
	c.runUntilIdle()
	testutil.RequireValue(t, "the call count", c.state.AdminCalls.CountCalls(), 0)
}

func TestCallRecordsAreBoundedInBytes(t *testing.T) {
	var log state.AdminCallLog
	body := make([]byte, 1<<20)
	for index := range uint64(100) {
		log.AddRecord(&wire.AdminCallRecord{Sequence: index, Index: index + 1})
		log.AddRecord(&wire.AdminCallRecord{Sequence: index, Index: index + 1, Body: body})
	}
	testutil.RequireValue(t, "whether 32 records remain", log.HasAllRecordsAfter(68), true)
	testutil.RequireValue(t, "whether 33 records remain", log.HasAllRecordsAfter(67), false)
}
