package manager

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxCallCount bounds the admin calls in progress.
const maxCallCount = 1024

var monitoringMethods = []string{"GetStatus", "GetPartitionMap", "ListOperations"}

type encodable interface{ MarshalVT() ([]byte, error) }

// adminCall is a call of AdminService that has not been answered.
type adminCall struct {
	leader *Leader
	// session is nil for a call that changes nothing.
	session *wire.Session
	// isMonitoring is true if the answer may be out of date, so that it needs no quorum of the manager.
	isMonitoring bool
	// respond is nil once the call is answered.
	respond partition.Responder
	// poll, if set, is called by each Flush until the call has a result.
	poll func()
	// inspected is the partition whose replicas were asked for their status, and answers has a slot for each.
	inspected *partitionState
	answers   []slot
	// suffixQuery is the request that the call has sent to a node, or nil.
	suffixQuery *suffixQuery
}

// HandleAdmin runs a method of AdminService, except the four that concern manager members.
func (l *Leader) HandleAdmin(now time.Duration, invocation *wire.Invocation, respond partition.Responder) {
	l.now = now
	call := l.startCall(invocation, respond)
	if call == nil {
		return
	}
	dispatch := func() {
		l.reconcileDirty()
		l.dispatchInvocation(call, invocation)
	}
	if l.isLoaded {
		dispatch()
	} else {
		// The limit of the calls in progress bounds these entries.
		l.deferred = append(l.deferred, dispatch)
	}
}

// startCall returns a new call. If maxCallCount calls are in progress, it responds with an error and returns nil.
func (l *Leader) startCall(invocation *wire.Invocation, respond partition.Responder) *adminCall {
	if len(l.calls) >= maxCallCount {
		message := fmt.Sprintf("the manager has %d admin calls in progress", maxCallCount)
		respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: message})
		return nil
	}
	call := &adminCall{
		leader: l, session: invocation.Session, isMonitoring: slices.Contains(monitoringMethods, invocation.Method),
		respond: respond,
	}
	l.calls = append(l.calls, call)
	return call
}

// interruptCalls fails the calls in progress.
func (l *Leader) interruptCalls() {
	for _, call := range l.calls {
		call.interruptCall()
	}
	l.calls = nil
}

// recordInspection passes a replica's answer to INSPECT to the calls that wait for one from p.
func (l *Leader) recordInspection(p *partitionState, sender replicaMember, response *wire.ReplicaResponse) {
	for _, call := range l.calls {
		if call.inspected == p {
			call.recordInspection(sender, response)
		}
	}
}

// dispatchInvocation starts the handler of call, or repeats its recorded result.
func (l *Leader) dispatchInvocation(call *adminCall, invocation *wire.Invocation) {
	if record := l.adminCalls.findRecord(call.session); record.GetComplete() {
		l.repeatCall(call, invocation, record)
		return
	}
	body := invocation.Body
	switch invocation.Method {
	case "GetStatus":
		call.respondWithResult(l.makeStatus())
	case "GetTraffic":
		invokeHandler(call, body, l.handleGetTraffic)
	case "GetPartitionMap":
		invokeHandler(call, body, l.handleGetPartitionMap)
	case "ListOperations":
		invokeHandler(call, body, l.handleListOperations)
	case "CreateTable":
		invokeHandler(call, body, l.handleCreateTable)
	case "ListTables":
		l.handleListTables(call)
	case "SetReplicas":
		invokeHandler(call, body, l.handleSetReplicas)
	case "UpdateTable":
		invokeHandler(call, body, l.handleUpdateTable)
	case "FinishRestore":
		invokeHandler(call, body, l.finishRestore)
	case "BindTable":
		invokeHandler(call, body, l.bindTable)
	case "DropTable":
		invokeHandler(call, body, l.handleDropTable)
	case "ListNodes":
		call.respondWithResult(l.listNodes())
	case "DrainNode":
		invokeHandler(call, body, l.handleDrainNode)
	case "UndrainNode":
		invokeHandler(call, body, l.handleUndrainNode)
	case "RemoveNode":
		invokeHandler(call, body, l.handleRemoveNode)
	case "AcceptTime":
		invokeHandler(call, body, l.handleAcceptTime)
	case "GetMedianTime":
		invokeHandler(call, body, l.handleGetMedianTime)
	case "PlanUpgrade":
		invokeHandler(call, body, l.handlePlanUpgrade)
	case "DescribePartition":
		invokeHandler(call, body, l.handleDescribePartition)
	case "MovePrimary":
		invokeHandler(call, body, l.handleMovePrimary)
	case "ListQuarantine":
		l.handleListQuarantine(call)
	case "DeleteQuarantine":
		invokeHandler(call, body, l.handleDeleteQuarantine)
	case "ListSuffixes":
		invokeHandler(call, body, l.handleListSuffixes)
	case "GetSuffix":
		invokeHandler(call, body, l.handleGetSuffix)
	case "DeleteSuffix":
		invokeHandler(call, body, l.handleDeleteSuffix)
	case "ContinueRebuild":
		invokeHandler(call, body, l.handleContinueRebuild)
	case "DiscardLostRanges":
		invokeHandler(call, body, l.handleDiscardLostRanges)
	case "ForceRecover":
		invokeHandler(call, body, l.handleForceRecover)
	default:
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "unknown admin method %q", invocation.Method)
	}
}

// repeatCall answers a further attempt of a complete call.
func (l *Leader) repeatCall(call *adminCall, invocation *wire.Invocation, record *wire.AdminCallRecord) {
	switch invocation.Method {
	case "ForceRecover":
		invokeHandler(call, invocation.Body, func(call *adminCall, request *keelsonv1.ForceRecoverRequest) {
			l.repeatForceRecover(call, request, record.Body)
		})
	case "AcceptTime":
		l.awaitNodeClocks(call, record.Body)
	default:
		call.finishCall(&wire.Response{Body: record.Body})
	}
}

func invokeHandler[Request any, Pointer interface {
	*Request
	UnmarshalVT([]byte) error
}](call *adminCall, body []byte, handle func(*adminCall, Pointer)) {
	request := Pointer(new(Request))
	if err := request.UnmarshalVT(body); err != nil {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "malformed admin request: %v", err)
		return
	}
	handle(call, request)
}

func (c *adminCall) respondWithResult(result encodable) {
	c.finishCall(&wire.Response{Body: c.recordResult(result)})
}

// recordResult returns the encoding of result, which further attempts of the call get too.
func (c *adminCall) recordResult(result encodable) []byte {
	body := encodeResult(result)
	c.leader.recordCall(c, &wire.AdminCallRecord{Complete: true, Body: body})
	return body
}

func encodeResult(result encodable) []byte {
	body, err := result.MarshalVT()
	if err != nil {
		panic("encode admin response: " + err.Error())
	}
	return body
}

func (c *adminCall) respondWithError(code wire.Code, format string, arguments ...any) {
	c.finishCall(&wire.Response{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

// finishCall answers the call once every change that the answer may reflect is committed. A command that is proposed
// after the call began proves that no other Leader had committed anything by then.
func (c *adminCall) finishCall(response *wire.Response) {
	c.poll = nil
	if !c.isMonitoring || response.Code != wire.Code_CODE_OK {
		c.leader.commands.getOpen()
	}
	c.leader.commands.runAfterCommit(func() { c.sendResponse(response) })
}

func (c *adminCall) interruptCall() {
	c.sendResponse(&wire.Response{Code: wire.Code_CODE_INTERRUPTED, Message: "the manager leader changed during the call"})
}

func (c *adminCall) sendResponse(response *wire.Response) {
	if respond := c.respond; respond != nil {
		c.respond = nil
		respond(response)
	}
}

func (l *Leader) pollCalls() {
	for _, call := range l.calls {
		if call.poll != nil {
			call.poll()
		}
	}
	l.calls = slices.DeleteFunc(l.calls, func(call *adminCall) bool { return call.respond == nil })
}

// requireTable returns the table with a name, or fails the call and returns nil.
func (c *adminCall) requireTable(name string) *table {
	t := c.leader.findTable(name)
	switch {
	case t != nil:
	case c.leader.findDrop(name) != nil:
		c.respondWithError(wire.Code_CODE_UNAVAILABLE, "table %q is being dropped", routing.ResolveTableName(name))
	case c.leader.isRebuildStarting():
		c.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
	default:
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q does not exist", routing.ResolveTableName(name))
	}
	return t
}

// requireTableID reports whether expectedID is empty or the ID of t. Otherwise it fails the call.
func (c *adminCall) requireTableID(t *table, expectedID string) bool {
	if actualID := t.describeTable().Id; expectedID != "" && expectedID != actualID {
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q with ID %.32q does not exist; the name belongs to ID %q", t.info.Name, expectedID, actualID)
		return false
	}
	return true
}

// requirePartition returns a partition of a table, or fails the call and returns nil.
func (c *adminCall) requirePartition(tableName string, index uint32) *partitionState {
	t := c.requireTable(tableName)
	if t == nil {
		return nil
	}
	if int(index) >= len(t.partitions) {
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q has partitions 0 to %d, not %d", t.info.Name, len(t.partitions)-1, index)
		return nil
	}
	return &t.partitions[index]
}

// requireNode returns the node with a name, or fails the call and returns nil.
func (c *adminCall) requireNode(name string) *node {
	n := c.leader.findNode(name)
	if n == nil {
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "node %q is not a member of the cluster", name)
	}
	return n
}
