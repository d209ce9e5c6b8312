package partition

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Load is disk work that a shard hands to its driver, so that the shard itself never waits for a disk. The driver calls
// Read and then Finish, once each and never during the call that started the load.
type Load interface {
	// Read runs without the shard's lock, concurrently with the shard and with other loads. It may block.
	Read()
	// Finish runs in the shard.
	Finish()
	GetClass() LoadClass
}

// FunctionLoad is a Load that consists of two functions.
type FunctionLoad struct {
	Class            LoadClass
	OnRead, OnFinish func()
}

// GetClass implements Load.
func (l FunctionLoad) GetClass() LoadClass { return l.Class }

// Read implements Load.
func (l FunctionLoad) Read() { l.OnRead() }

// Finish implements Load.
func (l FunctionLoad) Finish() { l.OnFinish() }

// LoadClass separates loads, so that a slow one delays no urgent one.
type LoadClass int

// The classes of loads.
const (
	// LoadForeground is what a request or a failover waits for.
	LoadForeground LoadClass = iota
	// LoadBackground lets a replica catch up.
	LoadBackground
	// LoadSnapshot reads a range, for a copy, a repair or a scrub.
	LoadSnapshot
	// LoadLarge is a LoadSnapshot that takes milliseconds of CPU time, and that no client waits for.
	LoadLarge
)

// LoadError tells why rows were not loaded. Code and Message are the response to a request that needed them.
type LoadError struct {
	Code    wire.Code
	Message string
}

func (e *LoadError) Error() string { return e.Message }

// ErrPrimaryStopped ends the loads of a primary that stops. After any other LoadError a later load may succeed.
var ErrPrimaryStopped = &LoadError{Code: wire.Code_CODE_NOT_PRIMARY}

// LoadCompletion receives nil if the rows are loaded. It runs exactly once, and never during the call that registers it.
type LoadCompletion func(err *LoadError)

// AssertLoaded takes the result of a read whose rows the same event has already found loaded.
func AssertLoaded(isLoaded bool) {
	if !isLoaded {
		panic("read of a row that is not loaded")
	}
}

// Summarizer reduces a large value to the part that a reader needs, so that a load of many such values pins little
// memory. The reader receives either the value or its summary. A Summarizer runs without the shard's lock, and all reads
// of one kind of record use the same one.
type Summarizer func(value []byte) []byte

// minSummarizedBytes keeps small values complete, so that they can be cached.
const minSummarizedBytes = 4 << 10

// The first row of a result reserves memory for the others, up to maxReservedBytes.
const rowOverheadBytes, maxReservedBytes = 8, 16 << 10

// Query names the rows to read.
type Query struct {
	// Range has a nil End for the single key Start.
	keys.Range
	Reverse bool
	// VerifyFiles makes a snapshot fail unless a restart could open all files of the partition.
	VerifyFiles bool
	// A read ends after RowLimit rows, or after the row with which the keys and values reach ByteLimit. 0 means unlimited.
	// For Reader.TryScan they only size the load.
	RowLimit, ByteLimit int
	// A read also ends before a row or disk reads that are larger than MaxRowBytes, unless that is 0.
	MaxRowBytes int
	// A read of a range omits the items that are due at HiddenTime, which may be 0. They count towards no limit.
	HiddenTime id.Time
	// Summarize may be nil.
	Summarize Summarizer
	// VisitRow, unless it is nil, receives the rows in place of Rows.Puts. Only a snapshot may have it.
	VisitRow func(key, value []byte)
	// Base, unless it is nil, lets a snapshot with VisitRow and ByteLimit return its oldest rows as they are stored.
	Base BaseVisitor
}

// HidesRow reports whether the result omits a row because of HiddenTime.
func (q *Query) HidesRow(key, value []byte) bool {
	if q.HiddenTime == 0 {
		return false
	}
	item, _ := FindExpiringItem(key, value)
	return item.IsDue(q.HiddenTime)
}

// BaseVisitor receives stored blocks, as the base of a stack of package run. Query.VisitRow then receives only the newer puts.
type BaseVisitor interface {
	// GetMaxLayerCount returns the number of runs that the base may include.
	GetMaxLayerCount() int
	// SetExpectedEnd is called by BeginSnapshot if the snapshot ends at end at the latest, and probably not before.
	SetExpectedEnd(end []byte)
	// AllocateBase returns sizeBytes of memory. The snapshot may still do without a base.
	AllocateBase(sizeBytes int) []byte
	// SetBase precedes all rows. base is verified, usually in that memory, and inside Rows.Covered.
	SetBase(base []byte)
	// AddDelete takes a key that the base may have, in key order with the puts. hiddenBytes estimates a large row.
	AddDelete(key []byte, hiddenBytes int64)
}

// Rows is the result of a Query.
type Rows struct {
	// Puts holds the rows in the order of the query.
	Puts Batch
	// Covered is the part of the query's range of which Puts holds every row.
	Covered keys.Range
	// ByteCount is the size of the keys and values before any summary.
	RowCount, ByteCount int
	HasSummaries        bool
	// HasHiddenRows is true if Puts lacks a row of Covered because of Query.HiddenTime.
	HasHiddenRows bool
	// OversizedBytes is the size that has exceeded MaxRowBytes, or 0. If there is no row then, Covered is not valid.
	OversizedBytes int
}

// ResetFor prepares r for the rows of query. It reuses the memory of Puts.
func (r *Rows) ResetFor(query *Query) { *r = Rows{Puts: r.Puts[:0], Covered: query.Range} }

// AddRow copies the next row of query, unless a limit has been reached. It reports whether the read must continue.
func (r *Rows) AddRow(query *Query, key, value []byte) bool {
	if query.HidesRow(key, value) {
		r.HasHiddenRows = true
		return true
	}
	if query.ByteLimit != 0 && r.ByteCount >= query.ByteLimit {
		r.Covered = ClipBefore(r.Covered, key, query.Reverse)
		return false
	}
	if !r.AdmitBytes(query, len(key)+len(value)) {
		return false
	}
	r.RowCount++
	r.ByteCount += len(key) + len(value)
	if query.VisitRow != nil {
		query.VisitRow(key, value)
	} else {
		r.appendPut(query, key, value)
	}
	if r.RowCount == query.RowLimit {
		r.Covered = ClipAfter(r.Covered, key, query.Reverse)
		return false
	}
	return true
}

func (r *Rows) appendPut(query *Query, key, value []byte) {
	if query.Summarize != nil && len(value) >= minSummarizedBytes {
		value = query.Summarize(value)
		r.HasSummaries = true
	}
	if cap(r.Puts) == 0 {
		// Growing row by row would allocate and copy twice the result.
		r.Puts = make(Batch, 0, min(max(query.RowLimit, 1)*(len(key)+len(value)+rowOverheadBytes), maxReservedBytes))
	}
	r.Puts = GrowBuffer(r.Puts, len(key)+len(value)+rowOverheadBytes, query.ByteLimit+query.ByteLimit/8, nil)
	r.Puts.Put(key, value)
}

// AdmitBytes ends the result after its last row and returns false, if byteCount exceeds the query's MaxRowBytes.
func (r *Rows) AdmitBytes(query *Query, byteCount int) bool {
	if query.MaxRowBytes == 0 || byteCount <= query.MaxRowBytes {
		return true
	}
	r.OversizedBytes = byteCount
	var lastKey []byte
	for put := range r.Puts.IterateMutations() {
		lastKey = put.Key
	}
	r.Covered = ClipAfter(r.Covered, lastKey, query.Reverse)
	return false
}

// ClipBefore returns the part of keyRange that a scan passes before it reaches key.
func ClipBefore(keyRange keys.Range, key []byte, reverse bool) keys.Range {
	if reverse {
		return keys.Range{Start: keys.MakeSuccessor(key), End: keyRange.End}
	}
	return keys.Range{Start: keyRange.Start, End: bytes.Clone(key)}
}

// ClipAfter is ClipBefore with key included.
func ClipAfter(keyRange keys.Range, key []byte, reverse bool) keys.Range {
	if reverse {
		return keys.Range{Start: bytes.Clone(key), End: keyRange.End}
	}
	return keys.Range{Start: keyRange.Start, End: keys.MakeSuccessor(key)}
}

// Cache is the part of a partition's applied data that a Store has in memory. No method waits for a disk. Rows leave
// the cache only in AddRow, AddRange and the writes of the Store, which also end the validity of returned keys and values.
//
// Get and Scan may return items that the Horizon of the saved progress covers. A Read omits them.
type Cache interface {
	Get(key []byte) (value []byte, found, isCached bool)
	// Scan visits the rows of keyRange until visit returns false. It returns false if it reaches a part that is not cached.
	Scan(keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) (isCached bool)
	// AddRow offers the present state of key.
	AddRow(key, value []byte, found bool)
	// AddRange offers the present rows of keyRange, in key order. It must not retain them.
	AddRange(keyRange keys.Range, rows []Mutation)
	// BeginRead prepares a read of a range, or of a key that is not cached. It retains query. Each row of the result has
	// the state that it had at some time between BeginRead and the end of Execute.
	BeginRead(query *Query) Read
	// BeginSnapshot is BeginRead for a range whose rows must all have their state at the time of the call.
	BeginSnapshot(query *Query) Read
}

// Read is a prepared read of applied data.
type Read interface {
	// Execute blocks, and runs without the shard's lock. It returns false only if a snapshot was lost.
	Execute(rows *Rows) bool
}
