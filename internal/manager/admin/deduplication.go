package admin

import (
	"bytes"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A call without a record counts as new only if its horizon shows that the manager would still have the record.
// journal/admin-call-horizon.md has the reasoning.

// LoadCallRecords copies the records of State.
func (cs *Calls) LoadCallRecords() { cs.records = cs.term.State.AdminCalls.CloneLog() }

// recordCall stores record for call, in the command that holds the call's changes.
func (cs *Calls) recordCall(call *Call, record *wire.AdminCallRecord) {
	if call.session == nil {
		return
	}
	record.SessionId = call.session.Id
	record.Sequence = call.session.Sequence
	if earlier := cs.records.FindRecord(call.session); earlier != nil {
		record.Index, record.Partition = earlier.Index, earlier.Partition
	} else if cs.term.State.GetClusterVersion() >= id.ClusterVersion5 {
		record.Index = cs.records.CountCalls() + 1
	}
	cs.records.AddRecord(record)
	message := cs.term.Commands.GetOpen().Message
	message.AdminCalls = append(message.AdminCalls, record)
}

// handleGetAdminHorizon counts the records in flight too, because the call is answered after their commit.
func (cs *Calls) handleGetAdminHorizon(call *Call) {
	call.respondWithResult(&wire.AdminHorizon{Generation: uint64(cs.term.GetGeneration()), CallCount: cs.records.CountCalls()})
}

// findRefusal returns the response to an attempt whose call may have run without leaving a record here, or nil.
func (cs *Calls) findRefusal(session *wire.Session) *wire.Response {
	var cause string
	switch horizon := session.GetAdminHorizon(); {
	case horizon == nil || cs.records.FindRecord(session) != nil:
		return nil
	case id.Generation(horizon.Generation) != cs.term.GetGeneration():
		cause = fmt.Sprintf("it began under manager generation %x, and the manager has been rebuilt since", horizon.Generation)
	case !cs.records.HasAllRecordsAfter(horizon.CallCount):
		cause = fmt.Sprintf("it began after admin call %d, and the manager does not have the records of all later ones",
			horizon.CallCount)
	default:
		return nil
	}
	refusal := makeRefusal(cause)
	refusal.Reason = wire.Reason_REASON_SESSION_EXPIRED
	return refusal
}

func makeRefusal(cause string) *wire.Response {
	return &wire.Response{
		Code:    wire.Code_CODE_OUTCOME_UNKNOWN,
		Message: "the call may have taken effect: " + cause + "; check its result before you repeat it",
	}
}

// interruptOtherAttempts ends the attempts of call that still wait, which could otherwise apply it a second time.
func (cs *Calls) interruptOtherAttempts(call *Call) {
	if call.session == nil {
		return
	}
	for _, other := range cs.pending {
		if other.poll != nil && other.session.GetId() == call.session.Id && other.session.GetSequence() == call.session.Sequence {
			other.poll = nil
			other.sendResponse(&wire.Response{Code: wire.Code_CODE_INTERRUPTED, Message: "another attempt continues the call"})
		}
	}
}

// prepareMove records the start of a call that moves the primary of p, and reports whether it may run. The move and its
// result are separate log entries, so an attempt of an interrupted call is refused once a later one has concerned p.
func (cs *Calls) prepareMove(call *Call, p *view.Partition) bool {
	isForPartition := func(later *wire.AdminCallRecord) bool { return later.Partition == uint64(p.ID) }
	switch record := cs.records.FindRecord(call.session); {
	case record != nil && cs.records.HasLaterRecord(record, isForPartition):
		call.finishCall(makeRefusal("a later call has moved the primary of partition " + p.GetName()))
		return false
	case record == nil && cs.term.State.GetClusterVersion() >= id.ClusterVersion5:
		cs.recordCall(call, &wire.AdminCallRecord{Partition: uint64(p.ID)})
	}
	return true
}

// PrepareMemberChange records the start of a call that adds or removes the manager member at address. The change and its
// record are separate log entries, so a record without a result does not tell whether it has happened. response is the
// call's result if it must not run. Otherwise it may run once isCommitted is true.
func (cs *Calls) PrepareMemberChange(session *wire.Session, address string) (response *wire.Response, isCommitted bool) {
	if refusal := cs.findRefusal(session); refusal != nil {
		return refusal, false
	}
	switch record := cs.records.FindRecord(session); {
	case record == nil:
		cs.recordCall(&Call{session: session}, &wire.AdminCallRecord{Body: []byte(address)})
	case record.Complete:
		return &wire.Response{}, false
	case cs.records.HasLaterRecord(record, func(later *wire.AdminCallRecord) bool { return bytes.Equal(later.Body, record.Body) }):
		return makeRefusal("a later call concerns manager member " + address), false
	}
	return nil, cs.term.State.AdminCalls.FindRecord(session) != nil
}

// CompleteMemberChange records the success of such a call.
func (cs *Calls) CompleteMemberChange(session *wire.Session, respond partition.Responder) {
	call := &Call{calls: cs, session: session, respond: respond}
	cs.pending = append(cs.pending, call)
	cs.recordCall(call, &wire.AdminCallRecord{Complete: true, Body: cs.records.FindRecord(session).GetBody()})
	call.finishCall(&wire.Response{})
}
