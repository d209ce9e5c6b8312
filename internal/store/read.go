package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Get implements partition.Reader.
func (s *Shard) Get(key []byte) (value []byte, found bool) {
	if index := s.cache.findRow(key); index != noRow {
		cached := s.cache.getRow(index)
		cached.referenced = true
		if cached.absent {
			return nil, false
		}
		return cached.getValue(), true
	}
	s.collectCompletedJobs()
	if isSession := isSessionKey(key); isSession || len(s.bypassedRanges) > 0 {
		keyRange := keys.Range{Start: key, End: append(key[:len(key):len(key)], 0)}
		s.waitForBypassedRanges(keyRange)
		if isSession {
			s.commitSessions(keyRange, true)
			return s.readUncached(key)
		}
	}
	s.cache.evictRows(s.getCacheBudget())
	found = s.readPebble(key, func(stored []byte) {
		value = s.cache.getRow(s.cache.insertRow(key, stored, false)).getValue()
	})
	if !found {
		s.cache.insertRow(key, nil, true)
	}
	return value, found
}

// readPebble passes the value of key to visit, if Pebble has one.
func (s *Shard) readPebble(key []byte, visit func(value []byte)) (found bool) {
	value, closer, err := s.db.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	s.db.failOnError("get", err)
	visit(value)
	s.db.failOnError("get", closer.Close())
	return true
}

func (s *Shard) readUncached(key []byte) (value []byte, found bool) {
	found = s.readPebble(key, func(stored []byte) { value = bytes.Clone(stored) })
	return value, found
}

func haveOverlap(a, b keys.Range) bool {
	return bytes.Compare(a.Start, b.End) < 0 && bytes.Compare(b.Start, a.End) < 0
}

func (s *Shard) waitForBypassedRanges(keyRange keys.Range) {
	var sequence uint64
	for _, bypassed := range s.bypassedRanges {
		if haveOverlap(bypassed.Range, keyRange) {
			sequence = bypassed.jobSequence
		}
	}
	s.waitForJob(sequence)
}

// Scan implements partition.Reader. It merges the cached rows over Pebble's, and caches nothing.
func (s *Shard) Scan(start, end []byte, reverse bool, visit func(key, value []byte) bool) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	keyRange := keys.Range{Start: start, End: end}
	s.waitForBypassedRanges(keyRange)
	if canContainSessions(keyRange) {
		s.commitSessions(keyRange, false)
	}
	iterator, err := s.db.pebble.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	s.db.failOnError("scan", err)
	merge := scanMerge{db: s.db, iterator: iterator, reverse: reverse, visit: visit}
	if reverse {
		merge.setValid(iterator.Last())
	} else {
		merge.setValid(iterator.First())
	}
	s.cache.visitRange(keyRange, reverse, func(index rowIndex) bool { return merge.visitThrough(s.cache.getRow(index)) })
	for merge.valid && !merge.stopped {
		merge.visitStored()
	}
	s.db.failOnError("scan", iterator.Close())
}

// scanMerge is the position of a scan in Pebble.
type scanMerge struct {
	db                      *DB
	iterator                *pebble.Iterator
	visit                   func(key, value []byte) bool
	reverse, valid, stopped bool
}

func (m *scanMerge) setValid(valid bool) {
	if m.valid = valid; !valid {
		m.db.failOnError("scan", m.iterator.Error())
	}
}

func (m *scanMerge) advanceIterator() {
	if m.reverse {
		m.setValid(m.iterator.Prev())
	} else {
		m.setValid(m.iterator.Next())
	}
}

func (m *scanMerge) visitStored() {
	value, err := m.iterator.ValueAndErr()
	m.db.failOnError("scan", err)
	if m.stopped = !m.visit(m.iterator.Key(), value); !m.stopped {
		m.advanceIterator()
	}
}

// visitThrough visits Pebble's keys that precede cached, and then cached.
func (m *scanMerge) visitThrough(cached *row) bool {
	for m.valid && !m.stopped {
		order := bytes.Compare(m.iterator.Key(), cached.getKey())
		if order == 0 {
			m.advanceIterator()
		}
		if order == 0 || (order > 0) != m.reverse {
			break
		}
		m.visitStored()
	}
	if !m.stopped && !cached.absent {
		m.stopped = !m.visit(cached.getKey(), cached.getValue())
	}
	return !m.stopped
}

// makeProgressKey returns a key of table 0.
func makeProgressKey(partitionID id.Partition) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 8, 17), 'P'), uint64(partitionID))
}

// LoadProgress implements partition.Store.
func (s *Shard) LoadProgress(partitionID id.Partition) *wire.Progress {
	var encoded []byte
	var found bool
	if state := s.partitions[partitionID]; state != nil {
		encoded, found = state.progress, !state.dropped
	} else {
		encoded, found = s.readUncached(makeProgressKey(partitionID))
	}
	if !found {
		return nil
	}
	progress := &wire.Progress{}
	if err := progress.UnmarshalVT(encoded); err != nil {
		s.db.failOnError("load progress", fmt.Errorf("%w: partition %v: %w", ErrCorrupt, partitionID, err))
	}
	return progress
}

// EstimateSize implements partition.Store. It counts flushed data at its compressed size.
func (s *Shard) EstimateSize(keyRange keys.Range) uint64 {
	size, err := s.db.pebble.EstimateDiskUsage(keyRange.Start, keyRange.End)
	s.db.failOnError("estimate size", err)
	return size
}
