package state

import (
	"maps"
	"slices"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// These bound the admin calls that the manager remembers, and the sum of their results. The latest one always stays.
const maxAdminRecordCount, maxAdminRecordBytes = 4096, 32 << 20

type adminCallID struct{ sessionID, sequence uint64 }

// AdminCallLog remembers the latest admin calls that changed something. A client repeats a call through another node
// when one is silent, and that node can still forward the first attempt after the client has made further calls.
type AdminCallLog struct {
	records map[adminCallID]*wire.AdminCallRecord
	// ids lists the keys of records, oldest first.
	ids       []adminCallID
	bodyBytes int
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
	c.bodyBytes += len(record.Body) - len(c.records[callID].GetBody())
	c.records[callID] = record
	for len(c.ids) > maxAdminRecordCount || len(c.ids) > 1 && c.bodyBytes > maxAdminRecordBytes {
		c.bodyBytes -= len(c.records[c.ids[0]].Body)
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
	return AdminCallLog{maps.Clone(c.records), slices.Clone(c.ids), c.bodyBytes}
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
