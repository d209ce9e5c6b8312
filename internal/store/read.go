package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/keys"
	"github.com/dilworth-freight/keelson/internal/partition"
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
			return s.readSession(keyRange)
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

// readSession reads the only key in keyRange from its bucket.
func (s *Shard) readSession(keyRange keys.Range) (value []byte, found bool) {
	bucketKey, _ := splitKey(keyRange.Start)
	s.readPebble(bucketKey, func(bucket []byte) {
		if records := unpackBucket(bucketKey, bucket, keyRange); len(records) > 0 {
			value, found = records[0].Value, true
		}
	})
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
	lowerBound, _ := splitKey(start)
	iterator, err := s.db.pebble.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: end})
	s.db.failOnError("scan", err)
	merge := scanMerge{db: s.db, iterator: iterator, keyRange: keyRange, reverse: reverse, visit: visit}
	if reverse {
		merge.loadPosition(iterator.Last())
	} else {
		merge.loadPosition(iterator.First())
	}
	s.cache.visitRange(keyRange, reverse, func(index rowIndex) bool { return merge.visitThrough(s.cache.getRow(index)) })
	for merge.key != nil && !merge.stopped {
		merge.visitStored()
	}
	s.db.failOnError("scan", iterator.Close())
}

// scanMerge is the position of a scan in Pebble.
type scanMerge struct {
	db       *DB
	iterator *pebble.Iterator
	keyRange keys.Range
	visit    func(key, value []byte) bool
	// key is nil at the end of the range.
	key []byte
	// records holds the rest of the current bucket, starting with key, in the order of the scan.
	records          []partition.Mutation
	reverse, stopped bool
}

func (m *scanMerge) loadPosition(valid bool) {
	for ; valid; valid = m.stepIterator() {
		if m.key = m.iterator.Key(); !isSessionKey(m.key) {
			return
		}
		if m.records = unpackBucket(m.key, m.readValue(), m.keyRange); len(m.records) > 0 {
			if m.reverse {
				slices.Reverse(m.records)
			}
			m.key = m.records[0].Key
			return
		}
	}
	m.key = nil
	m.db.failOnError("scan", m.iterator.Error())
}

func (m *scanMerge) stepIterator() bool {
	if m.reverse {
		return m.iterator.Prev()
	}
	return m.iterator.Next()
}

func (m *scanMerge) advanceCursor() {
	if len(m.records) > 1 {
		m.records = m.records[1:]
		m.key = m.records[0].Key
	} else {
		m.records = nil
		m.loadPosition(m.stepIterator())
	}
}

func (m *scanMerge) readValue() []byte {
	if len(m.records) > 0 {
		return m.records[0].Value
	}
	value, err := m.iterator.ValueAndErr()
	m.db.failOnError("scan", err)
	return value
}

func (m *scanMerge) visitStored() {
	if m.stopped = !m.visit(m.key, m.readValue()); !m.stopped {
		m.advanceCursor()
	}
}

// visitThrough visits Pebble's keys that precede cached, and then cached.
func (m *scanMerge) visitThrough(cached *row) bool {
	for m.key != nil && !m.stopped {
		order := bytes.Compare(m.key, cached.getKey())
		if order == 0 {
			m.advanceCursor()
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
