package store

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

const (
	// Bounds on the work that one scan does on the active memtable under the shard's lock. Beyond them it freezes that.
	maxOrderedRows, maxCopiedRows, maxCopiedBytes = 4096, 2048, 256 << 10
	maxReusedCopyBytes                            = 16 << 10
	// maxSteppedBytes is the size of a result beyond which a read leaves the driver's loop.
	maxSteppedBytes = 128 << 10
	// maxReservedSnapshotBytes bounds the memory that a snapshot takes before it has found any rows.
	maxReservedSnapshotBytes = 1280 << 10
)

// layeredRead merges what a partition had in memory at its start over the engine's rows. It refers to nothing in the shard.
type layeredRead struct {
	db          *DB
	partitionID id.Partition
	query       *partition.Query
	horizon     partition.Horizon
	isDone      bool
	// copied holds the rows of the active memtable in the order of the query.
	copied partition.Batch
	layers []*layer

	// The remaining fields are in use while isMerging is true.
	isMerging bool
	merger    engine.Merger
	cursors   []engine.Cursor
	rows      []partition.Mutation
	active    engine.SliceCursor
}

var readPool = sync.Pool{New: func() any { return &layeredRead{} }}

func (p *partitionStore) newRead(query *partition.Query) *layeredRead {
	r := readPool.Get().(*layeredRead)
	r.db, r.partitionID, r.query, r.horizon, r.isDone = p.shard.db, p.id, query, p.horizon, false
	return r
}

// BeginRead implements partition.Cache.
func (p *partitionStore) BeginRead(query *partition.Query) partition.Read {
	read := p.newRead(query)
	if query.End != nil && p.active != nil && !read.copyRows(p.active) {
		read.copied = nil
		p.shard.freezePartition(p)
	}
	// A single key is not cached, so no memtable above the newest chunk that covers it has its row.
	read.layers = p.appendLayers(nil, query.End != nil)
	return read
}

// GetCopiedBytes implements partition.SteppedRead.
func (r *layeredRead) GetCopiedBytes() int { return len(r.copied) }

// isPresent is false for a delete and for an expired item. Both hide older rows, and neither counts towards a limit.
func (r *layeredRead) isPresent(row *partition.Mutation) bool {
	return row.Operation == partition.OperationPut && !r.horizon.CoversRow(row.Key, row.Value)
}

// copyRows returns false if the copy would take too long. The memtable hides whatever is below it, so the query ends at
// the latest where its present rows alone reach the limit.
func (r *layeredRead) copyRows(table *memtable) (isCopied bool) {
	if len(table.deleted.ListOverlapping(r.query.Range)) > 0 {
		return false // Until the engine has the deletion, a scan passes over its rows.
	}
	if containsOnlySessions(r.query.Range) {
		// The staging of a split reads old sessions in many slices. A run for each could make the engine refuse writes.
		return !slices.ContainsFunc(table.sessions, func(at rowAddress) bool { return r.query.Contains(table.getRecord(at).getKey()) })
	}
	// Other queries of several partition keys have too many rows for a copy to be worth trying.
	if len(table.unordered) > maxOrderedRows ||
		canContainSessions(r.query.Range) && (r.query.Base == nil || table.overlapsSessions(r.query.Range)) {
		return false
	}
	isCopied = true
	var rowCount, putCount int
	table.visitRange(r.query.Range, r.query.Reverse, func(row partition.Mutation) bool {
		rowCount++
		if isCopied = rowCount <= maxCopiedRows && (rowCount == 1 || len(r.copied)+len(row.Value) <= maxCopiedBytes); !isCopied {
			return false
		}
		if !r.isPresent(&row) {
			r.copied.Delete(row.Key)
			return true
		}
		r.copied.Put(row.Key, row.Value)
		if r.query.HidesRow(row.Key, row.Value) {
			return true
		}
		putCount++
		return putCount != r.query.RowLimit
	})
	return isCopied
}

// startMerge takes the engine's cursors.
func (r *layeredRead) startMerge(rows *partition.Rows, cursors []engine.Cursor) {
	rows.ResetFor(r.query)
	r.isMerging = true
	r.merger.Reset(r.query)
	if len(r.copied) > 0 {
		r.rows = slices.AppendSeq(r.rows[:0], r.copied.IterateMutations())
		r.active.Rows = r.rows
		r.merger.AddSource(&r.active, nil)
	}
	var hidden keys.RangeSet
	for _, pending := range r.layers {
		r.merger.AddSource(&layerCursor{layer: pending, query: r.query}, hidden)
		if deleted := pending.deleted.ListOverlapping(r.query.Range); len(deleted) > 0 {
			hidden = keys.MakeRangeSet(slices.Concat(hidden, deleted))
		}
	}
	for _, cursor := range cursors {
		r.merger.AddSource(cursor, hidden)
	}
}

// mergeRows continues the result until it is complete, has maxBytes, or needs the reads that it appends to pending.
func (r *layeredRead) mergeRows(rows *partition.Rows, pending *[]partition.DiskRead, maxBytes int) (partition.Step, error) {
	for pendingCount := len(*pending); rows.ByteCount < maxBytes; {
		row, err := r.merger.ReadRow(pending)
		if err == nil && len(*pending) > pendingCount && r.admitReads(rows, (*pending)[pendingCount:]) {
			return partition.StepPending, nil
		}
		if row == nil || r.isPresent(row) && !rows.AddRow(r.query, row.Key, row.Value) {
			*pending = (*pending)[:pendingCount]
			r.closeMerge()
			return partition.StepDone, err
		}
	}
	return partition.StepBlocked, nil
}

// admitReads ends the result and returns false if one of reads is too large for the query, or all cursors together are.
func (r *layeredRead) admitReads(rows *partition.Rows, reads []partition.DiskRead) bool {
	for _, read := range reads {
		if !rows.AdmitBytes(r.query, read.GetBufferBytes()) {
			return false
		}
	}
	return rows.AdmitBytes(r.query, r.merger.MeasureLargeBuffers())
}

func (r *layeredRead) closeMerge() {
	r.isMerging = false
	r.merger.Close()
	clear(r.cursors)
	clear(r.rows)
	r.rows, r.active.Rows = r.rows[:0], nil
}

func (r *layeredRead) releaseLayers() {
	for _, released := range r.layers {
		if released.table != nil {
			released.table.releaseReference()
		}
	}
	r.layers = nil
}

// Release implements partition.SteppedRead.
func (r *layeredRead) Release() {
	r.releaseLayers()
	if cap(r.copied) > maxReusedCopyBytes {
		r.copied = nil
	}
	r.db, r.query, r.horizon, r.copied = nil, nil, nil, r.copied[:0]
	readPool.Put(r)
}

func (r *layeredRead) advanceMerge(rows *partition.Rows, pending *[]partition.DiskRead, maxBytes int) (partition.Step, error) {
	for !r.isDone {
		if !r.isMerging {
			r.cursors = r.db.engine.AppendCursors(r.cursors[:0], r.partitionID, r.query)
			r.startMerge(rows, r.cursors)
		}
		step, err := r.mergeRows(rows, pending, maxBytes)
		if step == partition.StepDone && err == nil {
			r.isDone = true
			r.releaseLayers()
		} else if !errors.Is(err, engine.ErrStale) {
			return step, err
		}
	}
	return partition.StepDone, nil
}

// Advance implements partition.SteppedRead. It leaves an error to Execute, which meets it again and may block.
func (r *layeredRead) Advance(rows *partition.Rows, pending *[]partition.DiskRead) partition.Step {
	step, err := r.advanceMerge(rows, pending, maxSteppedBytes)
	if err != nil {
		return partition.StepBlocked
	}
	return step
}

// Execute implements partition.Read.
func (r *layeredRead) Execute(rows *partition.Rows) bool {
	r.db.failOnError("read", executeSteps(func(pending *[]partition.DiskRead) (partition.Step, error) {
		return r.advanceMerge(rows, pending, math.MaxInt)
	}))
	return true
}

func executeSteps(advance func(pending *[]partition.DiskRead) (partition.Step, error)) error {
	for pending := make([]partition.DiskRead, 0, 4); ; pending = pending[:0] {
		if step, err := advance(&pending); step == partition.StepDone {
			return err
		}
		for _, read := range pending {
			read.Execute()
		}
	}
}

// snapshotRead is a partition.Read of the state at its start. The engine may have any prefix of its layers when the
// cursors are opened, but nothing later.
type snapshotRead struct {
	read     *layeredRead
	openOnce sync.Once
	cursors  []engine.Cursor
}

// BeginSnapshot implements partition.Cache.
func (p *partitionStore) BeginSnapshot(query *partition.Query) partition.Read {
	snapshot := &snapshotRead{read: p.newRead(new(*query))}
	// A copy takes hundreds of snapshots a second, and each frozen memtable becomes a run.
	if !snapshot.clipToBase() || p.active != nil && !snapshot.read.copyRows(p.active) {
		snapshot.read.copied = nil
		p.shard.freezePartition(p)
	}
	snapshot.read.layers = p.appendLayers(nil, true)
	p.shard.db.pushJob(&commitJob{snapshot: snapshot, change: engine.Change{Partition: p.id}})
	return snapshot
}

// openCursors is called by the reader, and before the partition's next commit.
func (s *snapshotRead) openCursors() {
	s.openOnce.Do(func() { s.cursors = s.read.db.engine.OpenSnapshot(s.read.partitionID, s.read.query) })
}

func (s *snapshotRead) Execute(rows *partition.Rows) bool {
	s.openCursors()
	r := s.read
	defer r.releaseLayers()
	if cap(rows.Puts) == 0 && r.query.VisitRow == nil {
		rows.Puts = make(partition.Batch, 0, min(r.query.ByteLimit+r.query.ByteLimit/8, maxReservedSnapshotBytes))
	}
	var err error
	if r.query.Base != nil {
		err = s.mergeChunk(rows)
	} else {
		r.startMerge(rows, s.cursors)
		err = executeSteps(func(pending *[]partition.DiskRead) (partition.Step, error) {
			return r.mergeRows(rows, pending, math.MaxInt)
		})
	}
	if errors.Is(err, engine.ErrStale) {
		return false
	}
	r.db.failOnError("read", err)
	return true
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
