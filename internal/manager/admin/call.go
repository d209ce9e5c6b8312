package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// MaxCallCount bounds the admin calls in progress.
const MaxCallCount = 1024

var monitoringMethods = []string{"GetStatus", "GetPartitionMap", "ListOperations"}

// inspectionTimeout is how long a call waits for the replicas' answers.
const inspectionTimeout = time.Second

// Calls holds the admin calls in progress, and the records by which a repeated one gets its first result.
type Calls struct {
	term    *view.Term
	nodes   *view.NodeSet
	tables  *view.TableSet
	sender  *view.Sender
	dropper *recovery.Dropper

	records state.AdminCallLog
	pending []*Call
}

func NewCalls(
	term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet, sender *view.Sender, dropper *recovery.Dropper,
) *Calls {
	return &Calls{term: term, nodes: nodeSet, tables: tables, sender: sender, dropper: dropper}
}

type encodable interface{ MarshalVT() ([]byte, error) }

// Call is a call of AdminService that has not been answered.
type Call struct {
	calls *Calls
	// session is nil for a call that changes nothing.
	session *wire.Session
	// isMonitoring is true if the answer may be out of date, so that it needs no quorum of the manager.
	isMonitoring bool
	// respond is nil once the call is answered.
	respond partition.Responder
	// poll, if set, is called by each Flush until the call has a result.
	poll func()
	// inspected is the partition whose replicas were asked for their status, and answers has a slot for each.
	inspected *view.Partition
	answers   []view.Answer
	// inspectionTime is when they were asked.
	startTime, inspectionTime time.Duration
	// suffixQuery is the request that the call has sent to a node, or nil.
	suffixQuery *suffixQuery
}

// StartCall returns a new call. If MaxCallCount calls are in progress, it responds with an error and returns nil.
func (cs *Calls) StartCall(invocation *wire.Invocation, respond partition.Responder) *Call {
	if len(cs.pending) >= MaxCallCount {
		message := fmt.Sprintf("the manager has %d admin calls in progress", MaxCallCount)
		respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: message})
		return nil
	}
	call := &Call{
		calls: cs, isMonitoring: slices.Contains(monitoringMethods, invocation.Method), respond: respond, startTime: cs.term.Now,
	}
	if !wire.IsReadOnlyMethod(invocation.Method) {
		call.session = invocation.Session
	}
	cs.pending = append(cs.pending, call)
	return call
}

// InterruptCalls fails the calls in progress.
func (cs *Calls) InterruptCalls() {
	for _, call := range cs.pending {
		call.interruptCall()
	}
	cs.pending = nil
}

// RecordInspection passes a replica's answer to INSPECT to the calls that wait for one from p.
func (cs *Calls) RecordInspection(p *view.Partition, sender state.Member, response *wire.ReplicaResponse) {
	for _, call := range cs.pending {
		if call.inspected == p {
			call.recordInspection(sender, response)
		}
	}
}

func (c *Call) respondWithResult(result encodable) {
	c.finishCall(&wire.Response{Body: c.recordResult(result)})
}

// recordResult returns the encoding of result, which further attempts of the call get too.
func (c *Call) recordResult(result encodable) []byte {
	body := encodeResult(result)
	c.calls.recordCall(c, &wire.AdminCallRecord{Complete: true, Body: body})
	return body
}

func encodeResult(result encodable) []byte {
	body, err := result.MarshalVT()
	if err != nil {
		panic("encode admin response: " + err.Error())
	}
	return body
}

func (c *Call) respondWithError(code wire.Code, format string, arguments ...any) {
	c.finishCall(&wire.Response{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

// finishCall answers the call once every change that the answer may reflect is committed. A command that is proposed
// after the call began proves that no other Leader had committed anything by then.
func (c *Call) finishCall(response *wire.Response) {
	c.poll = nil
	if !c.isMonitoring || response.Code != wire.Code_CODE_OK {
		c.calls.term.Commands.GetOpen()
	}
	c.calls.term.Commands.RunAfterCommit(func() { c.sendResponse(response) })
}

func (c *Call) interruptCall() {
	c.sendResponse(&wire.Response{Code: wire.Code_CODE_INTERRUPTED, Message: "the manager leader changed during " +
		"the call"})
}

func (c *Call) sendResponse(response *wire.Response) {
	if respond := c.respond; respond != nil {
		c.respond = nil
		respond(response)
	}
}

func (cs *Calls) PollCalls() {
	for _, call := range cs.pending {
		if call.poll != nil {
			call.poll()
		}
	}
	cs.pending = slices.DeleteFunc(cs.pending, func(call *Call) bool { return call.respond == nil })
}

// requireTable returns the table with a name, or fails the call and returns nil.
func (c *Call) requireTable(name string) *view.Table {
	t := c.calls.tables.FindTable(name)
	switch {
	case t != nil:
	case c.calls.dropper.FindDrop(name) != nil:
		c.respondWithError(wire.Code_CODE_UNAVAILABLE, "table %q is being dropped", routing.ResolveTableName(name))
	case c.calls.term.IsRebuildStarting():
		c.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
	default:
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q does not exist", routing.ResolveTableName(name))
	}
	return t
}

// requireTableID reports whether expectedID is empty or the ID of t. Otherwise it fails the call.
func (c *Call) requireTableID(t *view.Table, expectedID string) bool {
	if actualID := t.DescribeTable().Id; expectedID != "" && expectedID != actualID {
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q with ID %.32q does not exist; the name belongs to ID %q",
			t.Info.Name, expectedID, actualID)
		return false
	}
	return true
}

// requirePartition returns a partition of a table, or fails the call and returns nil.
func (c *Call) requirePartition(tableName, expectedID string, index uint32) *view.Partition {
	t := c.requireTable(tableName)
	if t == nil || !c.requireTableID(t, expectedID) {
		return nil
	}
	p := t.FindLeaf(index)
	switch {
	case p != nil:
	case t.Leaves.IsSplit(index):
		c.refuseSplitPartition(t, index)
	case t.Leaves.CountSplits() == 0:
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q has partitions 0 to %d, not %d", t.Info.Name,
			len(t.Partitions)-1, index)
	default:
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q has no partition %d", t.Info.Name, index)
	}
	return p
}

func (c *Call) refuseSplitPartition(t *view.Table, index uint32) {
	var names []string
	for leaf := range t.Leaves.IterateBelow(index) {
		names = append(names, fmt.Sprint(leaf))
	}
	c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "partition %s/%d is split; its keys are in the partitions %s",
		t.Info.Name, index, view.FormatNames(names))
}

// requireNode returns the node with a name, or fails the call and returns nil.
func (c *Call) requireNode(name string) *view.Node {
	n := c.calls.nodes.FindNode(name)
	if n == nil {
		c.respondWithError(wire.Code_CODE_NOT_FOUND, "node %q is not a member of the cluster", name)
	}
	return n
}

// inspectReplicas calls done once every reachable replica of p has reported its status, or after inspectionTimeout.
func (cs *Calls) inspectReplicas(call *Call, p *view.Partition, done func()) {
	deadline := cs.term.Now + inspectionTimeout
	call.inspected, call.inspectionTime = p, cs.term.Now
	for _, m := range listKnownReplicas(p) {
		call.answers = append(call.answers, view.Answer{Member: m})
		if cs.nodes.IsReachable(m) {
			cs.sender.InspectReplica(p, m)
		}
	}
	call.poll = func() {
		if p.Table.IsDropped {
			call.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q was dropped", p.Table.Info.Name)
		} else if p.IsSplit() {
			call.refuseSplitPartition(p.Table, p.ID.GetIndex())
		} else if cs.term.Now >= deadline || !cs.nodes.IsAwaiting(call.answers) {
			done()
		}
	}
}

func (c *Call) recordInspection(sender state.Member, response *wire.ReplicaResponse) {
	for index := range c.answers {
		s := &c.answers[index]
		if response.Type == wire.ResponseType_RESPONSE_TYPE_STATUS && s.Member == sender ||
			response.Type == wire.ResponseType_RESPONSE_TYPE_ABSENT &&
				view.IsReportedAbsent(s.Member, sender, response) {
			s.Response = response
		}
	}
}

// RecordSuffixResponse ignores a response that is nil or that no call waits for.
func (cs *Calls) RecordSuffixResponse(response *wire.SuffixResponse) {
	if response == nil {
		return
	}
	for _, call := range cs.pending {
		if query := call.suffixQuery; query != nil && query.request.Id == response.Id && query.response == nil {
			query.response = response
		}
	}
}
