package store

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// Session records are written once for each client write, are read only for a retry, and expire by a range deletion
// every minute. They stay out of the row cache, which that deletion would clear, and out of a memtable's order.

// The prefix of a partition's own records of one kind ends with the scope byte, which is 0, and the kind.
const (
	scopeOffset           = 16
	kindOffset            = 17
	partitionPrefixLength = 18
)

func isSessionKey(key []byte) bool {
	return len(key) >= partitionPrefixLength && key[scopeOffset] == 0 && key[kindOffset] == byte(keys.KindSession)
}

// isUncachedKey reports whether key is that of a session record or of a change record, which is read at most once by each
// subscription and is deleted in the same way.
func isUncachedKey(key []byte) bool { return isSessionKey(key) || isChangeKey(key) }

func isChangeKey(key []byte) bool {
	return len(key) >= partitionPrefixLength && key[scopeOffset] == 0 && key[kindOffset] == byte(keys.KindChange)
}

// containsOnlySessions is true only if every key in keyRange is a session record.
func containsOnlySessions(keyRange keys.Range) bool {
	return isSessionKey(keyRange.Start) && bytes.HasPrefix(keyRange.End, keyRange.Start[:partitionPrefixLength])
}

// canContainSessions is false only if no key in keyRange is a session record.
func canContainSessions(keyRange keys.Range) bool {
	start := keyRange.Start
	end := keyRange.End
	if len(start) < partitionPrefixLength || len(end) < partitionPrefixLength || !bytes.HasPrefix(end, start[:kindOffset]) {
		return true
	}
	return start[scopeOffset] == 0 && start[kindOffset] <= byte(keys.KindSession) && end[kindOffset] >= byte(keys.KindSession)
}

// sessionBounds names the records with the lowest and the highest key among the first count sessions of a memtable.
type sessionBounds struct {
	lowest, highest rowAddress
	count           int
}

// overlapsSessions is false only if the memtable has no session record in keyRange.
func (m *memtable) overlapsSessions(keyRange keys.Range) bool {
	getKey := func(at rowAddress) []byte { return m.getRecord(at).getKey() }
	bounds := &m.sessionBounds
	for ; bounds.count < len(m.sessions); bounds.count++ {
		at := m.sessions[bounds.count]
		if bounds.count == 0 || bytes.Compare(getKey(at), getKey(bounds.lowest)) < 0 {
			bounds.lowest = at
		}
		if bounds.count == 0 || bytes.Compare(getKey(at), getKey(bounds.highest)) > 0 {
			bounds.highest = at
		}
	}
	return bounds.count > 0 &&
		bytes.Compare(getKey(bounds.lowest), keyRange.End) < 0 && bytes.Compare(getKey(bounds.highest), keyRange.Start) >= 0
}
