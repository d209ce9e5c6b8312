package store

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// This file serves partition.Query.Base. journal/stored-extents-in-copies.md has the measurements.

// An extent is sent as it is stored if it has at least 1/minBaseDivisor of the query's ByteLimit, so that small ones are
// combined. With its overlay it may exceed that limit by 1/excessDivisor.
const minBaseDivisor, excessDivisor = 32, 4

// clipToBase runs in the shard, and ends the query with the extent that it will probably begin with, if there is one.
func (s *snapshotRead) clipToBase() (isClipped bool) {
	r := s.read
	if r.query.Base == nil {
		return false
	}
	s.cursors = r.db.engine.OpenSnapshot(r.partitionID, r.query)
	base, end := s.planBase()
	for _, cursor := range s.cursors {
		cursor.Close()
	}
	if s.cursors = nil; base == nil {
		return false
	}
	r.query.End = end
	r.query.Base.SetExpectedEnd(end)
	return true
}

// planBase returns the extent with which the snapshot begins, or nil, and the key before which the snapshot ends. Without
// an extent, that is the start of one that the next snapshot can begin with.
func (s *snapshotRead) planBase() (base engine.BaseExtent, end []byte) {
	query := s.read.query
	if len(s.cursors) == 0 {
		return nil, query.End
	}
	cursor, isBase := s.cursors[len(s.cursors)-1].(engine.BaseCursor)
	if !isBase {
		return nil, query.End
	}
	isFirst := true
	for candidate := range cursor.IterateExtents(int64(query.ByteLimit)) {
		own := candidate.GetRange()
		switch {
		case isFirst && s.canSend(candidate, keys.Range{Start: query.Start, End: own.End}):
			return candidate, own.End
		case bytes.Compare(own.Start, query.Start) > 0 && s.canSend(candidate, own):
			return nil, own.Start
		}
		isFirst = false
	}
	return nil, query.End
}

// canSend reports whether base and the newer rows of keyRange, which contains it, are the state of that range in one chunk.
func (s *snapshotRead) canSend(base engine.BaseExtent, keyRange keys.Range) bool {
	limit := int64(s.read.query.ByteLimit)
	if !base.IsWhole(s.read.horizon) || base.GetSize() < limit/minBaseDivisor {
		return false
	}
	spareBytes := limit + limit/excessDivisor - base.GetSize() - base.MeasureNewerBytes(keyRange) - int64(len(s.read.copied))
	for _, pending := range s.read.layers {
		if spareBytes < 0 || len(pending.deleted.ListOverlapping(base.GetRange())) > 0 {
			return false
		}
		for index, end := pending.findRows(keyRange); index < end; index++ {
			row := pending.getRow(index)
			spareBytes -= int64(len(row.Key) + len(row.Value))
		}
	}
	return spareBytes >= 0
}

// mergeChunk is layeredRead.mergeRows for a snapshot with Query.Base, and blocks.
func (s *snapshotRead) mergeChunk(rows *partition.Rows) error {
	r, query := s.read, s.read.query
	base, end := s.planBase()
	cursors := s.cursors
	if base != nil {
		if portable := base.ReadPortable(query.Base.AllocateBase); portable != nil {
			query.Base.SetBase(portable)
			defer cursors[len(cursors)-1].Close()
			cursors = cursors[:len(cursors)-1]
		} else {
			base = nil
		}
	}
	r.startMerge(rows, cursors)
	defer r.closeMerge()
	rows.Covered.End = end
	for {
		row, err := r.merger.ExecuteRow()
		switch {
		case row == nil || bytes.Compare(row.Key, end) >= 0:
			return err
		case base == nil:
			if r.isPresent(row) && !rows.AddRow(query, row.Key, row.Value) {
				return nil
			}
		case r.isPresent(row):
			query.VisitRow(row.Key, row.Value)
		default:
			if hiddenBytes, isNeeded := base.ReviewDelete(row.Key); isNeeded {
				query.Base.AddDelete(row.Key, hiddenBytes)
			}
		}
	}
}
