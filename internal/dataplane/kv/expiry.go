package kv

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

const (
	// maxExpiredPerWrite bounds the request records that one write removes, and maxExpiredPerScan those that one scan finds.
	maxExpiredPerWrite = 64
	maxExpiredPerScan  = 4 * maxExpiredPerWrite
)

// requestExpiry finds the request records whose retention has ended, and removes them as part of later writes. No write
// waits for its loads.
//
// It reads committed state only. The cursor keeps it from deleting a request ID twice, which could remove the record of
// a later use of that ID.
type requestExpiry struct {
	// cursor is the first key of the expiry index that this primary has not scanned.
	cursor []byte
	// expiredKeys are scanned keys of the index that no write has removed yet.
	expiredKeys [][]byte
	nextScan    id.Time
	isLoading   bool
}

func (e *requestExpiry) removeExpiredRequests(primary partition.Primary, batch *partition.Batch, age id.Time) {
	if age >= e.nextScan && len(e.expiredKeys) == 0 && !e.isLoading {
		e.scanExpiryIndex(primary, age)
	}
	if len(e.expiredKeys) == 0 {
		return
	}
	count := min(len(e.expiredKeys), maxExpiredPerWrite)
	prefixLength := len(appendTimeKey(nil, primary, keys.KindRequestExpiry, 0))
	for _, key := range e.expiredKeys[:count] {
		batch.Delete(key[prefixLength:])
		batch.Delete(key)
	}
	clear(e.expiredKeys[:count])
	e.expiredKeys = e.expiredKeys[count:]
}

func (e *requestExpiry) scanExpiryIndex(primary partition.Primary, age id.Time) {
	query := partition.Query{RowLimit: maxExpiredPerScan}
	query.Range = keys.Range{Start: e.cursor, End: appendTimeKey(nil, primary, keys.KindRequestExpiry, age)}
	var found [][]byte
	e.nextScan = age + expiryInterval
	e.isLoading = !primary.GetCommitted().TryScan(query, func(key, _ []byte) bool {
		found = append(found, bytes.Clone(key))
		return len(found) < maxExpiredPerScan
	})
	if e.isLoading {
		primary.LoadMisses(func(err *partition.LoadError) {
			e.isLoading = false
			if err == nil {
				e.scanExpiryIndex(primary, age)
			}
		})
		return
	}
	e.expiredKeys = found
	if len(found) == maxExpiredPerScan {
		e.cursor = keys.MakeSuccessor(found[len(found)-1])
		e.nextScan = age
	} else if !query.IsEmpty() {
		e.cursor = query.End
	}
}
