package activation

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A primary knows whether its partition has a parked workflow, and whether it has a stuck outbox, without a counter. For
// each cause it keeps a cursor on the first such entry of the listing or the schedule. When that entry is resolved, a scan
// moves the cursor to the next one, or ends the report. A marker in the schedule makes every later primary scan; it finds
// the marker without an additional read.

// StuckCause is part of the storage format.
type StuckCause byte

// The causes.
const (
	// StuckParked is a parked workflow.
	StuckParked StuckCause = iota
	// StuckEffects is an outbox whose deliveries keep failing.
	StuckEffects
	// StuckSteps is a message or a Run function that keeps losing its worker or conflicting with writes. It has no marker.
	StuckSteps
	stuckCauseCount
)

const (
	// stuckPoolKind takes the place of a poolKind in the key of a marker. The cause follows it.
	stuckPoolKind poolKind = 0xfc
	// stuckFailureCount failures take 1.5 s, which is longer than a failover.
	stuckFailureCount = 5
	// stuckCheckInterval applies to outboxes, whose entries move with each attempt, and to a marker that waits for capacity.
	stuckCheckInterval = time.Second
)

// stuckState is a primary's knowledge of one cause.
type stuckState struct {
	// cursor is at most the key of every entry with the cause, or nil if there is none.
	cursor                            []byte
	hasMarker, isScanning, isReported bool
}

func isOutboxStuck(stored *wire.OutboxControl) bool {
	return int(max(stored.LossCount, stored.LateLossCount)) >= backoffLossCount || stored.FailureCount >= stuckFailureCount ||
		stored.FailureCount > 0 && stored.PoolFailed
}

func makeSchedulePrefix(primary *primaryState, kind poolKind) []byte {
	return append(keys.AppendPartitionPrefix(nil, primary.GetRange(), kindSchedule), byte(kind))
}

func makeStuckMarker(primary *primaryState, cause StuckCause) []byte {
	return append(makeSchedulePrefix(primary, stuckPoolKind), byte(cause))
}

func makeStuckRange(primary *primaryState, cause StuckCause) keys.Range {
	if cause == StuckEffects {
		return keys.Range{Start: makeSchedulePrefix(primary, poolOfTransfers), End: makeSchedulePrefix(primary, poolOfSink+1)}
	}
	prefix := keys.AppendPartitionPrefix(nil, primary.GetRange(), kindListing)
	return keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}
}

// markStuck takes an entry that batch stores, and retains it.
func (s *Service) markStuck(primary *primaryState, batch *partition.Batch, cause StuckCause, entry []byte) {
	state := &primary.stuck[cause]
	if state.cursor == nil {
		// A new primary may not have found the marker yet.
		s.restartStuckScan(primary, cause)
	} else if bytes.Compare(entry, state.cursor) < 0 {
		state.cursor = entry
	}
	if !state.hasMarker {
		state.hasMarker = true
		batch.Put(makeStuckMarker(primary, cause))
	}
}

// loadStuckMarker handles the key of a committed marker.
func (s *Service) loadStuckMarker(primary *primaryState, marker []byte) {
	// hasMarker stays unset, because an uncommitted entry may delete the marker.
	s.restartStuckScan(primary, StuckCause(marker[len(marker)-1]))
}

func (s *Service) restartStuckScan(primary *primaryState, cause StuckCause) {
	primary.stuck[cause].cursor = makeStuckRange(primary, cause).Start
	s.requestStuckScan(primary, cause)
}

// requestStuckScan follows a change that may have resolved the entry at the cursor.
func (s *Service) requestStuckScan(primary *primaryState, cause StuckCause) {
	if state := &primary.stuck[cause]; state.cursor != nil && !state.isScanning {
		state.isScanning = true
		s.deferWork(primary, 0, func() { s.scanStuckSlice(primary, cause) })
	}
}

func (s *Service) scanStuckSlice(primary *primaryState, cause StuckCause) {
	state := &primary.stuck[cause]
	retry := func() { s.scanStuckSlice(primary, cause) }
	cursor, isStuck, isLoaded := s.readStuckSlice(primary, cause)
	if !isLoaded {
		s.loadAndRetry(primary, retry)
		return
	}
	if state.cursor = cursor; cursor != nil && !isStuck {
		s.deferWork(primary, time.Millisecond, retry)
		return
	}
	s.reportStuck(primary, cause, isStuck)
	saveStuckMarker(primary, cause, isStuck)
	if state.isScanning = isStuck && (cause == StuckEffects || !state.hasMarker); state.isScanning {
		s.waitForAge(primary, primary.GetAge()+convertDuration(stuckCheckInterval), retry)
	}
}

// saveStuckMarker does nothing without capacity. A marker that stays only costs the next primary a scan.
func saveStuckMarker(primary *primaryState, cause StuckCause, isStuck bool) {
	state := &primary.stuck[cause]
	code, _ := primary.CheckDeleteCapacity()
	if isStuck && state.hasMarker || code != wire.Code_CODE_OK {
		return
	}
	var batch partition.Batch
	if state.hasMarker = isStuck; isStuck {
		batch.Put(makeStuckMarker(primary, cause))
	} else {
		batch.Delete(makeStuckMarker(primary, cause))
	}
	primary.Propose(batch, nil)
}

// readStuckSlice returns the first entry with the cause, or the start of the next slice, or nil at the end of the range.
func (s *Service) readStuckSlice(primary *primaryState, cause StuckCause) (cursor []byte, isStuck, isLoaded bool) {
	query := partition.Query{Range: makeStuckRange(primary, cause), RowLimit: queueBatchSize}
	query.Start = primary.stuck[cause].cursor
	if cause == StuckEffects {
		query.RowLimit = expectedDueEntries
	}
	var outboxEntries [][]byte
	scannedCount := 0
	isLoaded = primary.TryScan(query, func(key, value []byte) bool {
		if cause == StuckEffects {
			outboxEntries = append(outboxEntries, bytes.Clone(key))
		} else {
			isStuck = decodeListingValue(value).status == statusParked
		}
		if scannedCount++; isStuck || scannedCount == query.RowLimit {
			cursor = bytes.Clone(key)
		}
		return cursor == nil
	})
	for _, entry := range outboxEntries {
		key := decodeScheduleEntry(entry).getOutboxKey()
		if isLoaded = s.tryReadOutbox(primary, key) && isLoaded; isLoaded && isOutboxStuck(s.readOutbox(primary, key)) {
			return entry, true, true
		}
	}
	return cursor, isStuck, isLoaded
}

func (s *Service) reportStuck(primary *primaryState, cause StuckCause, isStuck bool) {
	if state := &primary.stuck[cause]; state.isReported != isStuck && s.config.ReportStuckPartition != nil {
		state.isReported = isStuck
		s.config.ReportStuckPartition(primary.GetTable().GetName(), cause, isStuck)
	}
}

// scheduleEntry is a decoded key of the schedule. rest aliases the key.
type scheduleEntry struct {
	pool       poolKey
	dueTime    id.Time
	workflowID string
	rest       []byte
}

func decodeScheduleEntry(key []byte) scheduleEntry {
	suffix := key[keys.MeasurePrefix(key):]
	name, position := splitName(suffix[1:])
	workflowID, rest := splitID(position[dueTimeBytes:])
	return scheduleEntry{poolKey{poolKind(suffix[0]), name}, id.Time(binary.BigEndian.Uint64(position)), workflowID, rest}
}

func (e scheduleEntry) getOutboxKey() outboxKey {
	workflowType, destinationID := splitName(e.rest)
	return outboxKey{instanceKey{workflowType, e.workflowID}, e.pool, string(destinationID)}
}
