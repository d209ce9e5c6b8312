package admin

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// splitCallDuration is the time after which a call returns the progress of incomplete splits. Requested splits start only
// during a call, so it also bounds the delay of an interruption.
const splitCallDuration = 250 * time.Millisecond

// SplitHandler answers the calls that split partitions. They are idempotent, so their results are not recorded.
type SplitHandler struct {
	term    *view.Term
	planner *split.Planner
}

func NewSplitHandler(term *view.Term, planner *split.Planner) *SplitHandler {
	return &SplitHandler{term: term, planner: planner}
}

// lacksFirstPrimary reports whether p is a child that has not served yet.
func lacksFirstPrimary(p *view.Partition) bool { return !p.IsRoot() && p.Incarnation == 0 }

func (sh *SplitHandler) handleSplitPartition(call *Call, request *keelsonv1.SplitPartitionRequest) {
	t := call.requireCurrentTable(request.Table)
	if t == nil || !call.requireTableID(t, request.TableId) {
		return
	}
	index := request.Partition
	if !t.Leaves.IsSplit(index) && call.requirePartition(request.Table, request.TableId, index) == nil {
		return
	}
	children := t.Leaves.GetLayout().GetChildren(index)
	call.poll = func() {
		response := &keelsonv1.SplitPartitionResponse{Children: children[:]}
		var err error
		if p := t.FindLeaf(index); p == nil {
			response.Complete = !slices.ContainsFunc(t.ListLeavesBelow(index), lacksFirstPrimary)
			response.Blocker = "its children have no primary yet"
		} else if !t.IsDropped {
			response.Blocker, err = sh.planner.RequestPartition(p)
		}
		if response.Complete {
			response.Blocker = ""
		}
		sh.maybeRespond(call, t, response, response.Complete, err)
	}
}

func (sh *SplitHandler) handleSplitTable(call *Call, request *keelsonv1.SplitTableRequest) {
	t := call.requireCurrentTable(request.Table)
	if t == nil || !call.requireTableID(t, request.TableId) {
		return
	}
	partitionCount := int(request.PartitionCount)
	if err := ValidateTableShape(partitionCount, view.DefaultReplicaCount); err != nil {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		return
	}
	// The checks visit every partition, so they run only at each tick.
	pollTime := view.Never
	call.poll = func() {
		if sh.term.Now < pollTime+view.TickInterval {
			return
		}
		pollTime = sh.term.Now
		response := &keelsonv1.SplitTableResponse{Table: t.DescribeTable()}
		var err error
		if len(t.Partitions) >= partitionCount {
			response.Complete = !slices.ContainsFunc(t.Partitions, lacksFirstPrimary)
		} else if !t.IsDropped {
			response.Blockers, err = sh.planner.RequestGrowth(t, partitionCount)
		}
		sh.maybeRespond(call, t, response, response.Complete, err)
	}
}

func (sh *SplitHandler) maybeRespond(call *Call, t *view.Table, response encodable, isComplete bool, refusal error) {
	switch {
	case t.IsDropped:
		call.respondWithError(wire.Code_CODE_NOT_FOUND, "table %q was dropped", t.Info.Name)
	case refusal != nil:
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%v", refusal)
	case isComplete || sh.term.Now >= call.startTime+splitCallDuration:
		call.finishCall(&wire.Response{Body: encodeResult(response)})
	}
}

// handleHoldSplits serves the node that runs a backup of the table.
func (sh *SplitHandler) handleHoldSplits(call *Call, hold *wire.SplitHold) {
	sh.planner.HoldSplits(id.Table(hold.TableId))
	call.respondWithResult(hold)
}
