package store

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// This file serves partition.Query.Base. journal/stored-extents-in-copies.md has the measurements.

// A chunk with stored blocks may exceed the query's ByteLimit by 1/excessDivisor.
const excessDivisor = 4

// clipToBase runs in the shard, and ends the query with the base that it will probably have, if there is one.
func (s *snapshotRead) clipToBase() (isClipped bool) {
	r := s.read
	if r.query.Base == nil {
		return false
	}
	s.cursors = r.db.engine.OpenSnapshot(r.partitionID, r.query)
	base := s.planBase()
	if base != nil {
		r.query.End = base.GetEnd()
		r.query.Base.SetExpectedEnd(r.query.End)
	}
	closeCursors(s.cursors)
	s.cursors = nil
	return base != nil
}

func closeCursors(cursors []engine.Cursor) {
	for _, cursor := range cursors {
		cursor.Close()
	}
}

// planBase returns nil unless a base and the newer rows of its range are the state of that range, in one chunk.
func (s *snapshotRead) planBase() engine.Base {
	r := s.read
	limit := int64(r.query.ByteLimit)
	// Half of the excess is left to the rows in memory, so that they rarely change the plan of clipToBase.
	base := engine.PlanBase(s.cursors, engine.BaseLimits{
		UsualBytes: limit, MaxBytes: limit + limit/excessDivisor/2, MaxLayerCount: r.query.Base.GetMaxLayerCount(),
	})
	if base == nil {
		return nil
	}
	keyRange := keys.Range{Start: r.query.Start, End: base.GetEnd()}
	spareBytes := limit + limit/excessDivisor - base.GetSize() - int64(len(r.copied))
	for _, pending := range r.layers {
		if spareBytes < 0 || len(pending.deleted.ListOverlapping(keyRange)) > 0 {
			return nil
		}
		for index, end := pending.findRows(keyRange); index < end; index++ {
			row := pending.getRow(index)
			spareBytes -= int64(len(row.Key) + len(row.Value))
		}
	}
	if spareBytes < 0 {
		return nil
	}
	return base
}

// mergeChunk is layeredRead.mergeRows for a snapshot with Query.Base, and blocks.
func (s *snapshotRead) mergeChunk(rows *partition.Rows) error {
	r, query := s.read, s.read.query
	base, end, cursors := s.planBase(), query.End, s.cursors
	if base != nil {
		if layers := base.ReadLayers(r.horizon, query.Base.AllocateBase); len(layers) > 0 {
			query.Base.SetBase(layers)
			end, cursors = base.GetEnd(), cursors[:len(cursors)-base.CountCursors()]
			defer closeCursors(s.cursors[len(cursors):])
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
