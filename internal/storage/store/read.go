package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Get implements partition.Reader.
func (p *partitionStore) Get(key []byte) (value []byte, found bool) {
	if _, row := p.findRecord(key, false); row != nil {
		row.setFlag(flagReferenced, true)
		if row.hasFlag(flagAbsent) {
			return nil, false
		}
		return row.getValue(), true
	}
	s := p.shard
	s.collectCompletedJobs()
	if isSession := isSessionKey(key); isSession || len(p.bypassedRanges) > 0 {
		keyRange := keys.Range{Start: key, End: append(key[:len(key):len(key)], 0)}
		p.waitForBypassedRanges(keyRange)
		if isSession {
			p.commitSessions(true)
			return s.readSession(keyRange)
		}
	}
	s.enforceBudget()
	found = s.db.readPebble(key, func(stored []byte) {
		_, row := s.cache.appendRecord(key, len(stored), p.epoch, 0)
		row.setValue(stored)
		value = row.getValue()
	})
	if !found {
		s.cache.appendRecord(key, 0, p.epoch, flagAbsent)
	}
	return value, found
}

// readPebble passes the value of key to visit, if Pebble has one.
func (db *DB) readPebble(key []byte, visit func(value []byte)) (found bool) {
	value, closer, err := db.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	db.failOnError("get", err)
	visit(value)
	db.failOnError("get", closer.Close())
	return true
}

func (s *Shard) readUncached(key []byte) (value []byte, found bool) {
	found = s.db.readPebble(key, func(stored []byte) { value = bytes.Clone(stored) })
	return value, found
}

// readSession reads the only key in keyRange from its bucket.
func (s *Shard) readSession(keyRange keys.Range) (value []byte, found bool) {
	bucketKey, _ := splitKey(keyRange.Start)
	s.db.readPebble(bucketKey, func(bucket []byte) {
		if records := unpackBucket(bucketKey, bucket, keyRange); len(records) > 0 {
			value, found = records[0].Value, true
		}
	})
	return value, found
}

func haveOverlap(a, b keys.Range) bool {
	return bytes.Compare(a.Start, b.End) < 0 && bytes.Compare(b.Start, a.End) < 0
}

func (p *partitionStore) waitForBypassedRanges(keyRange keys.Range) {
	var sequence uint64
	for _, bypassed := range p.bypassedRanges {
		if haveOverlap(bypassed.Range, keyRange) {
			sequence = bypassed.jobSequence
		}
	}
	p.shard.waitForJob(sequence)
}

// Scan implements partition.Reader.
func (p *partitionStore) Scan(start, end []byte, reverse bool, visit func(key, value []byte) bool) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	keyRange := keys.Range{Start: start, End: end}
	if prefix := findItemPrefix(keyRange); prefix != nil {
		p.scanItems(prefix, keyRange, reverse, visit)
	} else {
		p.scanUncached(keyRange, reverse, visit)
	}
}

// scanUncached merges the pinned rows over Pebble's. It evicts nothing.
func (p *partitionStore) scanUncached(keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) {
	p.waitForBypassedRanges(keyRange)
	if canContainSessions(keyRange) {
		p.commitSessions(false)
	}
	db := p.shard.db
	lowerBound, _ := splitKey(keyRange.Start)
	iterator, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: keyRange.End})
	db.failOnError("scan", err)
	merge := scanMerge{db: db, iterator: iterator, keyRange: keyRange, reverse: reverse, visit: visit}
	if reverse {
		merge.loadPosition(iterator.Last())
	} else {
		merge.loadPosition(iterator.First())
	}
	p.pinned.visitRange(keyRange, reverse, merge.visitThrough)
	for merge.key != nil && !merge.stopped {
		merge.visitStored()
	}
	db.failOnError("scan", iterator.Close())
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
func (m *scanMerge) visitThrough(cached record) bool {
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
	if !m.stopped && !cached.hasFlag(flagAbsent) {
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
	if p := s.partitions[partitionID]; p != nil && p.isWritten {
		encoded, found = p.progress, !p.dropped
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
