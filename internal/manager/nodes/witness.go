package nodes

import (
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// WitnessRequestInterval bounds the rate of the requests of all nodes together. Each response reserves one interval, and
	// makes its node wait for those that are reserved already.
	WitnessRequestInterval = 100 * time.Microsecond
	// minWitnessDelay is the shortest wait for which a node starts a timer.
	minWitnessDelay = time.Millisecond
	// witnessCommitsPerDelay bounds the commits within the time that a node waits between two requests.
	witnessCommitsPerDelay = 8
)

// Witness commits the high-water marks that primaries need for a write or a read without every voter.
// docs/internals/witness.md describes the protocol.
type Witness struct {
	term     *view.Term
	nodes    *view.NodeSet
	registry *Registry

	// commits has the requests that need a change of State, and confirmations those whose marks it has already.
	commits, confirmations witnessBatch
	// raisedNodes lists the nodes whose marks the waiting requests have raised, possibly more than once.
	raisedNodes []*view.Node
	// The request intervals are reserved until reservedUntil.
	reservedUntil time.Duration
}

// witnessBatch collects requests while their predecessors wait for a quorum of the members.
type witnessBatch struct {
	// calls holds the latest request of each sender until its batch begins, and callIndexes its index there.
	calls       []witnessCall
	callIndexes map[witnessSender]int
	// running holds the calls of the batch that has begun. isDone is true once they may be answered.
	running []witnessCall
	isDone  bool
	// The next batch begins no earlier than startTime.
	startTime time.Duration
}

// witnessSender separates a node's request for its writes, which has positions, from that for its reads.
type witnessSender struct {
	node         id.Node
	hasPositions bool
}

type witnessCall struct {
	response *wire.WitnessResponse
	respond  func(*wire.WitnessResponse)
}

func NewWitness(term *view.Term, nodeSet *view.NodeSet, registry *Registry) *Witness {
	wt := &Witness{term: term, nodes: nodeSet, registry: registry}
	wt.commits.callIndexes, wt.confirmations.callIndexes = map[witnessSender]int{}, map[witnessSender]int{}
	return wt
}

// HandleRequest raises the marks at once, so that every later admission is compared with them.
func (wt *Witness) HandleRequest(node id.Node, request *wire.WitnessRequest, respond func(*wire.WitnessResponse)) {
	call := witnessCall{&wire.WitnessResponse{Sequence: request.Sequence}, respond}
	sender, batch := witnessSender{node: node}, &wt.confirmations
	for _, mark := range request.Marks {
		sender.hasPositions = sender.hasPositions || mark.Position != 0
		n := wt.nodes.ByID[id.Node(mark.NodeId)]
		if n == nil || !isActiveProcess(n.Record, mark) {
			call.response.RefusedMarks = append(call.response.RefusedMarks, mark)
			continue
		}
		if mark.Position > n.CommittedHighWaterMark {
			n.Record.HighWaterMark = max(n.Record.HighWaterMark, mark.Position)
			wt.raisedNodes = append(wt.raisedNodes, n)
		}
		if record := wt.term.State.GetNodeRecord(id.Node(mark.NodeId)); !isActiveProcess(record, mark) || mark.Position > record.HighWaterMark {
			batch = &wt.commits
		}
	}
	if index, found := batch.callIndexes[sender]; !found {
		batch.callIndexes[sender] = len(batch.calls)
		batch.calls = append(batch.calls, call)
	} else if request.Sequence >= batch.calls[index].response.Sequence {
		batch.calls[index] = call
	}
}

// isActiveProcess reports whether mark is from the admitted process of the current store of r, which may be nil. A position
// identifies a directory only together with the process that wrote it, so the store's history must name that process too.
func isActiveProcess(r *wire.NodeRecord, mark *wire.WitnessMark) bool {
	return r != nil && r.StoreId == mark.StoreId && !r.Removed && r.AdmissionNumber == mark.AdmissionNumber &&
		slices.ContainsFunc(r.StoreHistories, func(history *wire.StoreHistory) bool {
			return history.StoreId == r.StoreId && history.Incarnation == r.Incarnation
		})
}

// CommitMarks answers the waiting requests after one commit, or one confirmation of the leadership. Either proves that no other
// Leader has admitted a later process. It returns the time by which it must be called again.
func (wt *Witness) CommitMarks() (deadline time.Duration) {
	commitDeadline := wt.advanceBatch(&wt.commits, func(done func()) {
		for _, n := range wt.raisedNodes {
			wt.registry.CommitHighWaterMark(n)
		}
		wt.raisedNodes = wt.raisedNodes[:0]
		// An earlier command may have the marks, but its commit can precede the request.
		wt.term.Commands.GetOpen()
		wt.term.Commands.RunAfterCommit(done)
	})
	return min(commitDeadline, wt.advanceBatch(&wt.confirmations, wt.term.Output.ConfirmLeadership))
}

// advanceBatch answers the running calls if they are done, and then passes the waiting ones to start.
func (wt *Witness) advanceBatch(b *witnessBatch, start func(done func())) (deadline time.Duration) {
	now := wt.term.Now
	if b.isDone {
		for _, call := range b.running {
			call.response.Delay = int64(wt.reserveInterval())
			call.respond(call.response)
		}
		b.running, b.isDone = nil, false
	}
	if len(b.calls) == 0 || b.running != nil {
		return math.MaxInt64
	}
	if now < b.startTime {
		return b.startTime
	}
	b.running, b.calls = b.calls, nil
	clear(b.callIndexes)
	b.startTime = now + (wt.reservedUntil-now)/witnessCommitsPerDelay
	start(func() { b.isDone = true })
	return math.MaxInt64
}

// reserveInterval returns the delay of a node's next request.
func (wt *Witness) reserveInterval() time.Duration {
	delay := max(wt.reservedUntil-wt.term.Now, 0)
	wt.reservedUntil = wt.term.Now + delay + WitnessRequestInterval
	if delay < minWitnessDelay {
		return 0
	}
	return delay
}
