package kv

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// After the operator has discarded session records or their bounds, a missing record no longer proves that an operation
// has not run. deduplicationState.lossBound then exceeds the issue time of every earlier first attempt. Until the horizon
// is a day past it, a retry without a record is refused, and a first attempt needs an issue time from lossBound on.

const discardedRecordsMessage = "the partition's deduplication records were discarded, so the operation may have run"

// TryReadDiscard names the row of PrepareDiscard.
func (s *Service) TryReadDiscard(primary partition.Primary, discarded keys.RangeSet) bool {
	return !affectsSessions(primary, discarded) || discarded.Contains(makeBoundsKey(primary)) || s.loadDeduplicationState(primary) != nil
}

// PrepareDiscard extends batch, which deletes discarded and must be the next one that the primary proposes.
func (s *Service) PrepareDiscard(primary partition.Primary, discarded keys.RangeSet, batch *partition.Batch) {
	s.markDiscardedReads(discarded)
	if !affectsSessions(primary, discarded) {
		return
	}
	state := s.states[primary.GetID()]
	if state == nil {
		state = newDeduplicationState(primary, primary.ReadClock().Time-SessionRetention)
		s.states[primary.GetID()] = state
	}
	state.alignClockWithLossBound(primary)
	state.lossBound = state.clock.getIssueTime(primary) + maxClockSkew + 1
	batch.Put(makeBoundsKey(primary), state.encodeBounds())
}

// alignClockWithLossBound keeps the session clock at or above the issue time from which PrepareDiscard computed lossBound.
// After a step back, no issue time would otherwise be both at least lossBound and within maxClockSkew of that clock.
func (state *deduplicationState) alignClockWithLossBound(primary partition.Primary) {
	if state.mayLackRecords() {
		state.clock.raiseIssueTime(primary, state.lossBound-maxClockSkew-1)
	}
}

func affectsSessions(primary partition.Primary, discarded keys.RangeSet) bool {
	prefix := keys.AppendPartitionPrefix(nil, primary.GetOwnArea(), keys.KindSession)
	_, hasOverlap := discarded.FindOverlap(keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)})
	return hasOverlap || discarded.Contains(makeBoundsKey(primary))
}

// mayLackRecords does not compare an issue time with lossBound, because nothing bounds the issue time of a retry. It lasts
// RequestRetention, because after a step back the discard may have computed lossBound from a clock that had lost its lead.
func (state *deduplicationState) mayLackRecords() bool {
	return state.lossBound != 0 && state.horizon < state.lossBound+RequestRetention
}

func newDeduplicationState(primary partition.Primary, horizon id.Time) *deduplicationState {
	state := &deduplicationState{horizon: horizon, issueBound: unknownIssueBound, clock: makeSessionClock(primary, horizon)}
	state.expiry.cursor = keys.AppendPartitionPrefix(nil, primary.GetOwnArea(), keys.KindRequestExpiry)
	return state
}

// decodeBounds takes the value of the keys.KindSessionBounds record, or nil.
func decodeBounds(primary partition.Primary, stored []byte) *deduplicationState {
	fields := [4]id.Time{3: unknownIssueBound}
	for index := range min(len(stored)/8, len(fields)) {
		fields[index] = id.Time(binary.BigEndian.Uint64(stored[8*index:]))
	}
	state := newDeduplicationState(primary, fields[0])
	state.retryBound = fields[1]
	state.lossBound = fields[2]
	state.issueBound = fields[3]
	return state
}

func (state *deduplicationState) encodeBounds() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 32), uint64(state.horizon))
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(state.retryBound))
	var lossBound id.Time
	if state.mayLackRecords() {
		lossBound = state.lossBound
	}
	switch {
	case state.issueBound != unknownIssueBound:
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(lossBound)), uint64(state.issueBound))
	case lossBound != 0:
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(lossBound))
	}
	return encoded
}
