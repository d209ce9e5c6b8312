package admin

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// recordCall stores record for call, in the command that holds the call's changes. At version 1 only this Leader has
// it.
func (cs *Calls) recordCall(call *Call, record *wire.AdminCallRecord) {
	if call.session == nil {
		return
	}
	record.SessionId = call.session.Id
	record.Sequence = call.session.Sequence
	cs.records.AddRecord(record)
	if cs.term.State.GetClusterVersion() >= id.ClusterVersion2 {
		message := cs.term.Commands.GetOpen().Message
		message.AdminCalls = append(message.AdminCalls, record)
	}
}

// HasCompleteRecord reports whether an attempt of the call of session has succeeded.
func (cs *Calls) HasCompleteRecord(session *wire.Session) bool {
	return cs.records.FindRecord(session).GetComplete()
}

// LoadCallRecords copies the records of State.
func (cs *Calls) LoadCallRecords() { cs.records = cs.term.State.AdminCalls.CloneLog() }

// CompleteExternalCall records the success of a call that the manager member has run.
func (cs *Calls) CompleteExternalCall(session *wire.Session, respond partition.Responder) {
	call := &Call{calls: cs, session: session, respond: respond}
	cs.pending = append(cs.pending, call)
	cs.recordCall(call, &wire.AdminCallRecord{Complete: true})
	call.finishCall(&wire.Response{})
}
