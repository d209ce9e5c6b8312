package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Bounds on the pinned rows that one read copies under the shard's lock. The read covers only the keys up to there.
const maxCopiedRows, maxCopiedBytes = 2048, 256 << 10

// pebbleRead is a partition.Read. It refers to nothing in the shard.
type pebbleRead struct {
	db    *DB
	query partition.Query
	// barrier, unless it is nil, is closed when Pebble has the mutations that bypassed the cache.
	barrier <-chan struct{}
	// pinned holds the puts and deletes of the range that Pebble may lack, in the order of the query.
	pinned partition.Batch
}

// BeginRead implements partition.Cache.
func (p *partitionStore) BeginRead(query *partition.Query) partition.Read {
	read := &pebbleRead{db: p.shard.db, query: *query}
	if query.End != nil {
		read.barrier = p.findBarrier(query.Range, canContainSessions(query.Range))
		read.copyPinnedRows(&p.pinned)
	} else if isSession := isSessionKey(query.Start); isSession || len(p.bypassedRanges) > 0 {
		p.cacheSessions = p.cacheSessions || isSession
		read.barrier = p.findBarrier(keys.Range{Start: query.Start, End: keys.MakeSuccessor(query.Start)}, isSession)
	}
	return read
}

// findBarrier starts the commit of the mutations in keyRange that bypassed the cache. It returns nil if Pebble has them.
func (p *partitionStore) findBarrier(keyRange keys.Range, includesSessions bool) <-chan struct{} {
	if includesSessions && p.hasLoggedSessions {
		p.shard.writeBackPartition(p)
	}
	isBypassed := includesSessions && !isClosed(p.sessionsCommitted) ||
		slices.ContainsFunc(p.bypassedRanges, func(bypassed bypassedRange) bool { return bypassed.Overlaps(keyRange) })
	if !isBypassed || isClosed(p.committed) {
		return nil
	}
	return p.committed
}

// isClosed is true for nil.
func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return done == nil
	}
}

func (r *pebbleRead) copyPinnedRows(pinned *pinnedRows) {
	var rowCount, putCount int
	pinned.visitRange(r.query.Range, r.query.Reverse, func(row cacheRecord) bool {
		rowCount++
		if row.hasFlag(flagAbsent) {
			r.pinned.Delete(row.getKey())
		} else {
			r.pinned.Put(row.getKey(), row.getValue())
			putCount++
		}
		if rowCount < maxCopiedRows && len(r.pinned) < maxCopiedBytes && (r.query.RowLimit == 0 || putCount < r.query.RowLimit) {
			return true
		}
		r.query.Range = partition.ClipAfter(r.query.Range, row.getKey(), r.query.Reverse)
		return false
	})
}

func (r *pebbleRead) WaitsForWrites() bool { return r.barrier != nil }

func (r *pebbleRead) Execute(rows *partition.Rows) bool {
	if r.barrier != nil {
		<-r.barrier
	}
	r.db.readPebble(func(instance *pebble.DB) error {
		rows.ResetFor(&r.query)
		if r.query.End == nil {
			return r.readKey(instance, rows)
		}
		iterator, err := openIterator(instance, r.query.Range)
		if err != nil {
			return err
		}
		return r.readRange(iterator, rows)
	})
	return true
}

func (r *pebbleRead) readKey(instance *pebble.DB, rows *partition.Rows) error {
	key := r.query.Start
	pebbleKey, _ := splitKey(key)
	value, closer, err := instance.Get(pebbleKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	if !isSessionKey(key) {
		rows.AddRow(&r.query, key, value)
	} else if records := unpackBucket(pebbleKey, value, keys.Range{Start: key, End: keys.MakeSuccessor(key)}); len(records) > 0 {
		rows.AddRow(&r.query, key, records[0].Value)
	}
	return closer.Close()
}

func openIterator(instance *pebble.DB, keyRange keys.Range) (*pebble.Iterator, error) {
	lowerBound, _ := splitKey(keyRange.Start)
	return instance.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: keyRange.End})
}

// readRange merges the pinned rows over Pebble's, and closes iterator.
func (r *pebbleRead) readRange(iterator *pebble.Iterator, rows *partition.Rows) error {
	stored := storedCursor{iterator: iterator, query: &r.query}
	stored.seekFirst()
	for pinned, hasRoom := r.pinned, true; hasRoom && stored.err == nil && (stored.key != nil || len(pinned) > 0); {
		var row partition.Mutation
		rest := pinned
		order := 1
		if len(pinned) > 0 {
			row, rest = pinned.SplitFirst()
			order = stored.compareTo(row.Key)
		}
		if order > 0 {
			hasRoom = rows.AddRow(&r.query, stored.key, stored.value)
		} else {
			hasRoom = row.Operation == partition.OperationDelete || rows.AddRow(&r.query, row.Key, row.Value)
			pinned = rest
		}
		if order >= 0 && hasRoom {
			stored.advanceCursor()
		}
	}
	// Close repeats an error of the iterator.
	if err := iterator.Close(); stored.err == nil {
		return err
	}
	return stored.err
}

// snapshotRead is a partition.Read of the state after one commitJob.
type snapshotRead struct {
	pebbleRead
	rows   partition.Rows
	isLost bool
	done   chan struct{}
}

// BeginSnapshot implements partition.Cache. It writes the partition back, and the committer opens an iterator before it
// commits anything later.
func (p *partitionStore) BeginSnapshot(query *partition.Query) partition.Read {
	s := p.shard
	if p.dirty {
		s.writeBackPartition(p)
	}
	read := &snapshotRead{pebbleRead: pebbleRead{db: s.db, query: *query}, done: make(chan struct{})}
	s.jobs.pushJob(&commitJob{snapshot: read, done: make(chan struct{})})
	return read
}

// startRead returns when the iterator is open.
func (r *snapshotRead) startRead() {
	isOpen := make(chan struct{})
	r.db.committers.Go(func() {
		defer close(r.done)
		r.db.readPebble(func(instance *pebble.DB) error {
			if isClosed(isOpen) {
				r.isLost = true
				return nil
			}
			r.rows.Puts = make(partition.Batch, 0, min(r.query.ByteLimit+r.query.ByteLimit/8, maxReservedSnapshotBytes))
			r.rows.ResetFor(&r.query)
			iterator, err := openIterator(instance, r.query.Range)
			close(isOpen)
			if err != nil {
				return err
			}
			return r.readRange(iterator, &r.rows)
		})
	})
	<-isOpen
}

// maxReservedSnapshotBytes bounds the memory that a snapshot takes before it has found any rows.
const maxReservedSnapshotBytes = 1280 << 10

func (r *snapshotRead) WaitsForWrites() bool { return true }

func (r *snapshotRead) Execute(rows *partition.Rows) bool {
	<-r.done
	*rows = r.rows
	return !r.isLost
}

// ScanOffline visits the rows of keyRange until visit returns false. It blocks, so it is for a store that no node runs on.
func (s *Shard) ScanOffline(partitionID id.Partition, keyRange keys.Range, visit func(key, value []byte) bool) {
	const batchBytes = 256 << 10
	var rows partition.Rows
	for ; !keyRange.IsEmpty(); keyRange.Start = rows.Covered.End {
		s.GetCache(partitionID).BeginRead(&partition.Query{Range: keyRange, ByteLimit: batchBytes}).Execute(&rows)
		for row := range rows.Puts.IterateMutations() {
			if !visit(row.Key, row.Value) {
				return
			}
		}
	}
}

func (s *Shard) readUncached(key []byte) (value []byte, found bool) {
	read := pebbleRead{db: s.db}
	read.query.Start = key
	var rows partition.Rows
	read.Execute(&rows)
	if rows.RowCount == 0 {
		return nil, false
	}
	row, _ := rows.Puts.SplitFirst()
	return row.Value, true
}

// LoadProgress implements partition.Store.
func (s *Shard) LoadProgress(partitionID id.Partition) *wire.Progress {
	var encoded []byte
	var found bool
	if p := s.partitions[partitionID]; p != nil && p.isWritten {
		encoded = p.progress
		found = !p.dropped
	} else {
		encoded, found = s.readUncached(keys.MakeProgressKey(partitionID))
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
func (s *Shard) EstimateSize(keyRange keys.Range) (size uint64) {
	s.db.readPebble(func(instance *pebble.DB) (err error) {
		size, err = instance.EstimateDiskUsage(keyRange.Start, keyRange.End)
		return err
	})
	return size
}
