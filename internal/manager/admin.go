package manager

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/partition"
	"github.com/dilworth-freight/keelson/internal/routing"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxCallCount bounds the admin calls in progress.
const maxCallCount = 1024

type encodable interface{ MarshalVT() ([]byte, error) }

// adminCall is a call of AdminService that has not been answered.
type adminCall struct {
	leader *Leader
	// respond is nil once the call is answered.
	respond partition.Responder
	// poll, if set, is called by each Flush until the call has a result.
	poll func()
	// inspected is the partition whose replicas were asked for their status, and answers has a slot for each.
	inspected *partitionState
	answers   []slot
}

// HandleAdmin runs a method of AdminService, except the four that concern manager members.
func (l *Leader) HandleAdmin(now time.Duration, invocation *wire.Invocation, respond partition.Responder) {
	l.now = now
	if len(l.calls) >= maxCallCount {
		respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: fmt.Sprintf("the manager has %d admin calls in progress", maxCallCount)})
		return
	}
	call := &adminCall{leader: l, respond: respond}
	l.calls = append(l.calls, call)
	if l.isLoaded {
		l.dispatch(call, invocation)
	} else {
		// maxCallCount bounds these entries.
		l.deferred = append(l.deferred, func() { l.dispatch(call, invocation) })
	}
}

func (l *Leader) dispatch(call *adminCall, invocation *wire.Invocation) {
	l.reconcileDirty()
	body := invocation.Body
	switch invocation.Method {
	case "GetStatus":
		call.succeed(l.GetStatus(l.now))
	case "GetPartitionMap":
		invoke(call, body, l.handleGetPartitionMap)
	case "ListOperations":
		invoke(call, body, l.handleListOperations)
	case "CreateTable":
		invoke(call, body, l.handleCreateTable)
	case "ListTables":
		call.succeed(l.listTables())
	case "SetReplicas":
		invoke(call, body, l.handleSetReplicas)
	case "DropTable":
		invoke(call, body, l.handleDropTable)
	case "ListNodes":
		call.succeed(l.listNodes())
	case "DrainNode":
		invoke(call, body, l.handleDrainNode)
	case "UndrainNode":
		invoke(call, body, l.handleUndrainNode)
	case "RemoveNode":
		invoke(call, body, l.handleRemoveNode)
	case "PlanUpgrade":
		invoke(call, body, l.handlePlanUpgrade)
	case "DescribePartition":
		invoke(call, body, l.handleDescribePartition)
	case "MovePrimary":
		invoke(call, body, l.handleMovePrimary)
	case "ForceRecover":
		invoke(call, body, l.handleForceRecover)
	default:
		call.fail(wire.Code_CODE_INVALID_ARGUMENT, "unknown admin method %q", invocation.Method)
	}
}

func invoke[Request any, Pointer interface {
	*Request
	UnmarshalVT([]byte) error
}](call *adminCall, body []byte, handle func(*adminCall, Pointer)) {
	request := Pointer(new(Request))
	if err := request.UnmarshalVT(body); err != nil {
		call.fail(wire.Code_CODE_INVALID_ARGUMENT, "malformed admin request: %v", err)
		return
	}
	handle(call, request)
}

func (c *adminCall) succeed(result encodable) {
	body, err := result.MarshalVT()
	if err != nil {
		panic("encode admin response: " + err.Error())
	}
	c.finish(&wire.Response{Body: body})
}

func (c *adminCall) fail(code wire.Code, format string, arguments ...any) {
	c.finish(&wire.Response{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

// finish answers the call once every change that the answer may reflect is committed.
func (c *adminCall) finish(response *wire.Response) {
	c.poll = nil
	c.leader.commands.runAfterCommit(func() { c.send(response) })
}

func (c *adminCall) interrupt() {
	c.send(&wire.Response{Code: wire.Code_CODE_INTERRUPTED, Message: "the manager leader changed during the call"})
}

func (c *adminCall) send(response *wire.Response) {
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
	case c.leader.isRebuildStarting():
		c.fail(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
	default:
		c.fail(wire.Code_CODE_NOT_FOUND, "table %q does not exist", routing.ResolveTableName(name))
	}
	return t
}

// requirePartition returns a partition of a table, or fails the call and returns nil.
func (c *adminCall) requirePartition(tableName string, index uint32) *partitionState {
	t := c.requireTable(tableName)
	if t == nil {
		return nil
	}
	if int(index) >= len(t.partitions) {
		c.fail(wire.Code_CODE_NOT_FOUND, "table %q has partitions 0 to %d, not %d", t.info.Name, len(t.partitions)-1, index)
		return nil
	}
	return &t.partitions[index]
}

// requireNode returns the node with a name, or fails the call and returns nil.
func (c *adminCall) requireNode(name string) *node {
	n := c.leader.findNode(name)
	if n == nil {
		c.fail(wire.Code_CODE_NOT_FOUND, "node %q is not a member of the cluster", name)
	}
	return n
}
