// Package stuck tells whether a partition has work that needs an operator's attention. It is pure logic.
//
// A primary knows whether its partition has a parked workflow, and whether it has a stuck outbox, without a counter. For
// each cause it keeps a cursor on the first such entry of the listing or the schedule. When that entry is resolved, a scan
// moves the cursor to the next one, or ends the report. A marker in the schedule makes every later primary scan.
package stuck

import (
	"bytes"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Cause is part of the storage format.
type Cause byte

// The causes.
const (
	// Parked is a parked workflow.
	Parked Cause = iota
	// Effects is an outbox whose deliveries keep failing.
	Effects
	// Steps is a message or a Run function that keeps losing its worker or conflicting with writes. Its workflow stays in
	// memory, so it has no marker and no scan.
	Steps
	// Paused is any pending work of a table whose workflows are paused. It has no marker, and lasts as long as the primary.
	Paused
	causeCount
)

const (
	// MinFailureCount failures make an outbox stuck. They take 1.5 s, which is longer than a failover.
	MinFailureCount = 5
	// CheckInterval applies to outboxes, whose entries move with each attempt, and to a marker that waits for capacity.
	CheckInterval = time.Second
)

// IsOutboxStuck reports whether the outbox has the cause Effects.
func IsOutboxStuck(stored *wire.OutboxControl) bool {
	return int(max(stored.LossCount, stored.LateLossCount)) >= dispatch.BackoffLossCount ||
		stored.FailureCount >= MinFailureCount || stored.FailureCount > 0 && stored.PoolFailed
}

// Reporter receives each change of whether a started primary has a cause.
type Reporter func(table string, cause Cause, isStuck bool)

// Tracker holds a primary's knowledge of each cause.
type Tracker struct {
	records *record.Partition
	report  Reporter
	causes  [causeCount]causeState
}

type causeState struct {
	// cursor is at most the key of every entry with the cause, or nil if there is none.
	cursor                []byte
	scan                  *job.Scan
	hasMarker, isReported bool
}

// NewTracker takes a report that may be nil.
func NewTracker(records *record.Partition, jobs *job.Scope, report Reporter) *Tracker {
	t := &Tracker{records: records, report: report}
	for cause := range Steps {
		t.causes[cause].scan = jobs.NewScan(job.NoSpace, func() job.Result { return t.runSlice(cause) })
	}
	return t
}

// EndReports follows the end of the primary.
func (t *Tracker) EndReports() {
	for cause := range causeCount {
		t.ReportCause(cause, false)
	}
}

// ReportCause passes a change on to the Reporter.
func (t *Tracker) ReportCause(cause Cause, isStuck bool) {
	if state := &t.causes[cause]; state.isReported != isStuck && t.report != nil {
		state.isReported = isStuck
		t.report(t.records.GetTable().GetName(), cause, isStuck)
	}
}

func (t *Tracker) makeMarker(cause Cause) []byte {
	return append(t.records.MakeSchedulePrefix(record.MarkerOfStuckWork), byte(cause))
}

func (t *Tracker) makeRange(cause Cause) keys.Range {
	if cause == Effects {
		return t.records.MakeOutboxEntryRange()
	}
	return record.MakePrefixRange(t.records.MakePrefix(record.KindListing))
}

// MarkEntry takes an entry with cause that batch stores, and retains it.
func (t *Tracker) MarkEntry(batch *partition.Batch, cause Cause, entry []byte) {
	state := &t.causes[cause]
	if state.cursor == nil {
		// A new primary may not have found the marker yet.
		t.restartScan(cause)
	} else if bytes.Compare(entry, state.cursor) < 0 {
		state.cursor = entry
	}
	if !state.hasMarker {
		state.hasMarker = true
		batch.Put(t.makeMarker(cause))
	}
}

// LoadMarker handles the key of a committed marker.
func (t *Tracker) LoadMarker(marker []byte) {
	// hasMarker stays unset, because an uncommitted entry may delete the marker.
	t.restartScan(Cause(marker[len(marker)-1]))
}

func (t *Tracker) restartScan(cause Cause) {
	t.causes[cause].cursor = t.makeRange(cause).Start
	t.RequestScan(cause)
}

// RequestScan follows a change that may have resolved the entry at the cursor.
func (t *Tracker) RequestScan(cause Cause) {
	if state := &t.causes[cause]; state.cursor != nil {
		state.scan.Start()
	}
}

func (t *Tracker) runSlice(cause Cause) job.Result {
	state := &t.causes[cause]
	cursor, isStuck, isLoaded := t.readSlice(cause)
	if !isLoaded {
		return job.Load()
	}
	if state.cursor = cursor; cursor != nil && !isStuck {
		return job.Continue(time.Millisecond)
	}
	t.ReportCause(cause, isStuck)
	t.saveMarker(cause, isStuck)
	if isStuck && (cause == Effects || !state.hasMarker) {
		return job.Continue(CheckInterval)
	}
	return job.Finish()
}

// saveMarker does nothing without capacity. A marker that stays only costs the next primary a scan.
func (t *Tracker) saveMarker(cause Cause, isStuck bool) {
	state := &t.causes[cause]
	if isStuck && state.hasMarker || !job.DeleteSpace.IsAvailable(t.records) {
		return
	}
	var batch partition.Batch
	if state.hasMarker = isStuck; isStuck {
		batch.Put(t.makeMarker(cause))
	} else {
		batch.Delete(t.makeMarker(cause))
	}
	t.records.Propose(batch, nil)
}

// readSlice returns the first entry with the cause, or the start of the next slice, or nil at the end of the range.
func (t *Tracker) readSlice(cause Cause) (cursor []byte, isStuck, isLoaded bool) {
	const listingRows, outboxRows = 256, 8
	query := partition.Query{Range: t.makeRange(cause), RowLimit: listingRows}
	query.Start = t.causes[cause].cursor
	if cause == Effects {
		query.RowLimit = outboxRows
	}
	var outboxEntries [][]byte
	scannedCount := 0
	isLoaded = t.records.TryScan(query, func(key, value []byte) bool {
		if cause == Effects {
			outboxEntries = append(outboxEntries, bytes.Clone(key))
		} else {
			isStuck = record.DecodeListingValue(value).Status == record.StatusParked
		}
		if scannedCount++; isStuck || scannedCount == query.RowLimit {
			cursor = bytes.Clone(key)
		}
		return cursor == nil
	})
	for _, entry := range outboxEntries {
		key := record.DecodeEntry(entry).GetOutboxKey()
		if isLoaded = t.records.TryReadOutbox(key) && isLoaded; isLoaded && IsOutboxStuck(t.records.GetOutbox(key).Control) {
			return entry, true, true
		}
	}
	return cursor, isStuck, isLoaded
}
