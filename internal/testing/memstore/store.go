package memstore

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Store is a partition.Store. A Clone stands for the state that a flush has made durable.
type Store struct {
	rows map[id.Partition]Rows
	// IsCold makes every read miss the cache.
	IsCold bool
	// MergeBacklog is the result of GetMergeBacklog.
	MergeBacklog int
	// ReadBytes is the size of the rows of all reads.
	ReadBytes int
	// progress holds encoded messages, so that no caller shares memory with the Store.
	progress map[id.Partition][]byte
}

var _ partition.Store = (*Store)(nil)

// New returns an empty Store.
func New() *Store { return &Store{rows: map[id.Partition]Rows{}, progress: map[id.Partition][]byte{}} }

// Clone returns an independent copy.
func (s *Store) Clone() *Store {
	clone := &Store{rows: map[id.Partition]Rows{}, IsCold: s.IsCold, progress: maps.Clone(s.progress)}
	for partitionID, rows := range s.rows {
		clone.rows[partitionID] = rows.Clone()
	}
	return clone
}

// GetRows returns the rows of a partition, which the caller may change.
func (s *Store) GetRows(partitionID id.Partition) Rows {
	if _, exists := s.rows[partitionID]; !exists {
		s.rows[partitionID] = NewRows()
	}
	return s.rows[partitionID]
}

// PrefetchRows implements partition.Store.
func (s *Store) PrefetchRows(id.Partition, []partition.Batch) {}

// Apply implements partition.Store.
func (s *Store) Apply(partitionID id.Partition, batch partition.Batch, progress *wire.Progress) {
	s.GetRows(partitionID).ApplyBatch(slices.Clone(batch), nil)
	encoded, err := progress.MarshalVT()
	if err != nil {
		panic(err)
	}
	s.progress[partitionID] = encoded
}

// ReplaceRange implements partition.Store.
func (s *Store) ReplaceRange(partitionID id.Partition, keyRange keys.Range, batch partition.Batch, progress *wire.Progress) {
	s.Drop(partitionID, keyRange)
	s.Apply(partitionID, batch, progress)
}

// InstallExtent implements partition.Store.
func (s *Store) InstallExtent(partitionID id.Partition, keyRange keys.Range, extent []byte, progress *wire.Progress) {
	s.ReplaceRange(partitionID, keyRange, run.DecodePortable(extent), progress)
}

// pinnedRows implements partition.PinnedRows.
type pinnedRows struct{ Rows }

func (pinnedRows) Release() {}

// PinRows implements partition.Store.
func (s *Store) PinRows(partitionID id.Partition, progress *wire.Progress) partition.PinnedRows {
	s.Apply(partitionID, nil, progress)
	return pinnedRows{s.GetRows(partitionID).Clone()}
}

// InstallClone implements partition.Store.
func (s *Store) InstallClone(
	partitionID id.Partition, keyRange keys.Range, source partition.PinnedRows, cloned keys.RangeSet, progress *wire.Progress,
) {
	s.ReplaceRange(partitionID, keyRange, source.(pinnedRows).ListPuts(cloned), progress)
}

// GetMergeBacklog implements partition.Store.
func (s *Store) GetMergeBacklog(id.Partition) int { return s.MergeBacklog }

// HasChunkBacklog implements partition.Store.
func (s *Store) HasChunkBacklog() bool { return false }

// WriteBackPartition implements partition.Store.
func (s *Store) WriteBackPartition(id.Partition) {}

// Drop implements partition.Store.
func (s *Store) Drop(partitionID id.Partition, keyRange keys.Range) {
	for _, row := range s.GetRows(partitionID).List(keyRange) {
		s.GetRows(partitionID).Set(Row{Key: row.Key})
	}
	delete(s.progress, partitionID)
}

// LoadProgress implements partition.Store.
func (s *Store) LoadProgress(partitionID id.Partition) *wire.Progress {
	encoded, found := s.progress[partitionID]
	if !found {
		return nil
	}
	progress := &wire.Progress{}
	if err := progress.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	return progress
}

// EstimateSize implements partition.Store.
func (s *Store) EstimateSize(partitionID id.Partition, keyRange keys.Range) (byteCount uint64) {
	s.GetRows(partitionID).Scan(keyRange, false, func(key, value []byte) bool {
		byteCount += uint64(len(key) + len(value))
		return true
	})
	return byteCount
}

// WaitForCapacity implements partition.Store.
func (s *Store) WaitForCapacity() {}

// GetCache implements partition.Store.
func (s *Store) GetCache(partitionID id.Partition) partition.Cache { return rowCache{s, partitionID} }

// rowCache holds every row or none.
type rowCache struct {
	store     *Store
	partition id.Partition
}

func (c rowCache) Get(key []byte) (value []byte, found, isCached bool) {
	if c.store.IsCold {
		return nil, false, false
	}
	value, found = c.store.GetRows(c.partition).Get(key)
	return value, found, true
}

func (c rowCache) Scan(keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) (isCached bool) {
	if c.store.IsCold {
		return false
	}
	c.store.GetRows(c.partition).Scan(keyRange, reverse, visit)
	return true
}

func (c rowCache) AddRow(_, _ []byte, _ bool)                      {}
func (c rowCache) AddRange(keys.Range, []partition.Mutation)       {}
func (c rowCache) BeginRead(query *partition.Query) partition.Read { return c.BeginSnapshot(query) }

func (c rowCache) BeginSnapshot(query *partition.Query) partition.Read {
	read := c.store.GetRows(c.partition).ReadQuery(query)
	c.store.ReadBytes += read.rows.ByteCount
	return read
}
