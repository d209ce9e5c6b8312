package nodes

import (
	"math"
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

	// calls holds the latest request of each node until its commit begins, and callIndexes its index there.
	calls       []witnessCall
	callIndexes map[id.Node]int
	// raisedNodes lists the nodes whose marks those requests have raised, possibly more than once.
	raisedNodes  []*view.Node
	isCommitting bool
	// The next commit begins no earlier than commitTime. The request intervals are reserved until reservedUntil.
	commitTime, reservedUntil time.Duration
}

type witnessCall struct {
	response *wire.WitnessResponse
	respond  func(*wire.WitnessResponse)
}

func NewWitness(term *view.Term, nodeSet *view.NodeSet, registry *Registry) *Witness {
	return &Witness{term: term, nodes: nodeSet, registry: registry, callIndexes: map[id.Node]int{}}
}

// HandleRequest raises the marks at once, so that every later admission is compared with them.
func (wt *Witness) HandleRequest(sender id.Node, request *wire.WitnessRequest, respond func(*wire.WitnessResponse)) {
	call := witnessCall{&wire.WitnessResponse{Sequence: request.Sequence}, respond}
	for _, mark := range request.Marks {
		switch n := wt.nodes.ByID[id.Node(mark.NodeId)]; {
		case n == nil || !isActiveProcess(n, mark):
			call.response.RefusedMarks = append(call.response.RefusedMarks, mark)
		case mark.Position > n.CommittedHighWaterMark:
			n.Record.HighWaterMark = max(n.Record.HighWaterMark, mark.Position)
			wt.raisedNodes = append(wt.raisedNodes, n)
		}
	}
	if index, found := wt.callIndexes[sender]; !found {
		wt.callIndexes[sender] = len(wt.calls)
		wt.calls = append(wt.calls, call)
	} else if request.Sequence >= wt.calls[index].response.Sequence {
		wt.calls[index] = call
	}
}

// isActiveProcess reports whether mark is from the admitted process of the current store of n. A position identifies a
// directory only together with the process that wrote it, so the store's history must name that process too.
func isActiveProcess(n *view.Node, mark *wire.WitnessMark) bool {
	r := n.Record
	return n.HoldsStore(id.Store(mark.StoreId)) && r.AdmissionNumber == mark.AdmissionNumber &&
		n.FindHistory(r.StoreId).GetIncarnation() == r.Incarnation
}

// CommitMarks answers the waiting requests after one commit. It returns the time by which it must be called again.
func (wt *Witness) CommitMarks() (deadline time.Duration) {
	now := wt.term.Now
	if len(wt.calls) == 0 || wt.isCommitting {
		return math.MaxInt64
	}
	if now < wt.commitTime {
		return wt.commitTime
	}
	for _, n := range wt.raisedNodes {
		wt.registry.CommitHighWaterMark(n)
	}
	calls := wt.calls
	wt.calls, wt.raisedNodes, wt.isCommitting = nil, wt.raisedNodes[:0], true
	clear(wt.callIndexes)
	wt.commitTime = now + (wt.reservedUntil-now)/witnessCommitsPerDelay
	// Even without a new mark, only a commit proves that no other Leader has admitted a later process.
	wt.term.Commands.GetOpen()
	wt.term.Commands.RunAfterCommit(func() {
		wt.isCommitting = false
		for _, call := range calls {
			call.response.Delay = int64(wt.reserveInterval())
			call.respond(call.response)
		}
	})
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
