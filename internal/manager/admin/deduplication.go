package admin

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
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
		record.Index = earlier.Index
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

// FindRefusal returns the response to an attempt whose call may have run without leaving a record here, or nil.
func (cs *Calls) FindRefusal(session *wire.Session) *wire.Response {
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

// HasCompleteRecord reports whether an attempt of the call of session has succeeded.
func (cs *Calls) HasCompleteRecord(session *wire.Session) bool {
	return cs.records.FindRecord(session).GetComplete()
}

// CompleteExternalCall records the success of a call that the manager member has run.
func (cs *Calls) CompleteExternalCall(session *wire.Session, respond partition.Responder) {
	call := &Call{calls: cs, session: session, respond: respond}
	cs.pending = append(cs.pending, call)
	cs.recordCall(call, &wire.AdminCallRecord{Complete: true})
	call.finishCall(&wire.Response{})
}
