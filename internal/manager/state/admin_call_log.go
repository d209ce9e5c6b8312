package state

import (
	"maps"
	"slices"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxAdminRecordCount bounds the admin calls that the manager remembers.
const maxAdminRecordCount = 4096

type adminCallID struct{ sessionID, sequence uint64 }

// AdminCallLog remembers the latest admin calls that changed something. A client repeats a call through another node
// when one is silent, and that node can still forward the first attempt after the client has made further calls.
type AdminCallLog struct {
	records map[adminCallID]*wire.AdminCallRecord
	// ids lists the keys of records, oldest first.
	ids []adminCallID
}

func (c *AdminCallLog) FindRecord(session *wire.Session) *wire.AdminCallRecord {
	return c.records[adminCallID{session.GetId(), session.GetSequence()}]
}

func (c *AdminCallLog) AddRecord(record *wire.AdminCallRecord) {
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

func (c *AdminCallLog) listRecords() []*wire.AdminCallRecord {
	var records []*wire.AdminCallRecord
	for _, callID := range c.ids {
		records = append(records, c.records[callID])
	}
	return records
}

func (c *AdminCallLog) CloneLog() AdminCallLog {
	return AdminCallLog{maps.Clone(c.records), slices.Clone(c.ids)}
}

// CountCalls returns the index of the latest record, or 0.
func (c *AdminCallLog) CountCalls() uint64 {
	if len(c.ids) == 0 {
		return 0
	}
	return c.records[c.ids[len(c.ids)-1]].Index
}

// HasAllRecordsAfter reports whether the log has reached callCount, and has evicted no record with a higher index.
func (c *AdminCallLog) HasAllRecordsAfter(callCount uint64) bool {
	return callCount <= c.CountCalls() && (len(c.ids) == 0 || c.records[c.ids[0]].Index <= callCount+1)
}

// HasLaterRecord reports whether isMatch is true for a call that began after that of record.
func (c *AdminCallLog) HasLaterRecord(record *wire.AdminCallRecord, isMatch func(*wire.AdminCallRecord) bool) bool {
	index := slices.Index(c.ids, adminCallID{record.SessionId, record.Sequence})
	return slices.ContainsFunc(c.ids[index+1:], func(later adminCallID) bool { return isMatch(c.records[later]) })
}
