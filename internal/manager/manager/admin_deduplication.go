package manager

import (
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxAdminRecordCount bounds the admin calls that the manager remembers.
const maxAdminRecordCount = 4096

type adminCallID struct{ sessionID, sequence uint64 }

// adminCallLog remembers the latest admin calls that changed something. A client repeats a call through another node
// when one is silent, and that node can still forward the first attempt after the client has made further calls.
type adminCallLog struct {
	records map[adminCallID]*wire.AdminCallRecord
	// ids lists the keys of records, oldest first.
	ids []adminCallID
}

func (c *adminCallLog) findRecord(session *wire.Session) *wire.AdminCallRecord {
	return c.records[adminCallID{session.GetId(), session.GetSequence()}]
}

func (c *adminCallLog) addRecord(record *wire.AdminCallRecord) {
	callID := adminCallID{record.SessionId, record.Sequence}
	if c.records == nil {
		c.records = map[adminCallID]*wire.AdminCallRecord{}
	}
	if c.records[callID] == nil {
		c.ids = append(c.ids, callID)
	}
	c.records[callID] = record
	if len(c.ids) > maxAdminRecordCount {
		delete(c.records, c.ids[0])
		c.ids = c.ids[1:]
	}
}

func (c *adminCallLog) listRecords() []*wire.AdminCallRecord {
	var records []*wire.AdminCallRecord
	for _, callID := range c.ids {
		records = append(records, c.records[callID])
	}
	return records
}

func (c *adminCallLog) cloneLog() adminCallLog {
	return adminCallLog{maps.Clone(c.records), slices.Clone(c.ids)}
}

// recordCall stores record for call, in the command that holds the call's changes. At version 1 only this Leader has it.
func (l *Leader) recordCall(call *adminCall, record *wire.AdminCallRecord) {
	if call.session == nil {
		return
	}
	record.SessionId = call.session.Id
	record.Sequence = call.session.Sequence
	l.adminCalls.addRecord(record)
	if l.state.GetClusterVersion() >= id.ClusterVersion2 {
		message := l.commands.getOpen().message
		message.AdminCalls = append(message.AdminCalls, record)
	}
}

// IsCallComplete reports whether an attempt of a call that the Leader does not run itself has succeeded. That is unknown
// until isLoaded is true.
func (l *Leader) IsCallComplete(session *wire.Session) (isComplete, isLoaded bool) {
	return l.hasCompleteRecord(session), l.isLoaded
}

// hasCompleteRecord reports whether an attempt of the call of session has succeeded.
func (l *Leader) hasCompleteRecord(session *wire.Session) bool {
	return l.adminCalls.findRecord(session).GetComplete()
}

// loadCallRecords copies the records of State.
func (l *Leader) loadCallRecords() { l.adminCalls = l.state.adminCalls.cloneLog() }

// CompleteCall records the success of such a call, whose response is empty, and answers once the record is committed.
func (l *Leader) CompleteCall(now time.Duration, session *wire.Session, respond partition.Responder) {
	l.now = now
	l.completeExternalCall(session, respond)
}

// completeExternalCall records the success of a call that the manager member has run.
func (l *Leader) completeExternalCall(session *wire.Session, respond partition.Responder) {
	call := &adminCall{leader: l, session: session, respond: respond}
	l.calls = append(l.calls, call)
	l.recordCall(call, &wire.AdminCallRecord{Complete: true})
	call.finishCall(&wire.Response{})
}
