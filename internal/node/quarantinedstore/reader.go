package quarantinedstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Data is the applied data of a quarantined store. Its methods may block, and fail for damaged data.
type Data interface {
	// LoadProgress returns nil if the store has no data of the partition.
	LoadProgress(partition id.Partition) (*wire.Progress, error)
	Rows
	Close() error
}

// Rows is the part of Data that a Reader needs after its creation.
type Rows interface {
	// ScanRows visits the rows of keyRange in key order, until visit returns false.
	ScanRows(partition id.Partition, keyRange keys.Range, visit func(key, value []byte) bool) error
}

// Reader is a Source with the rows of one replica as of its last entry, whether or not that had committed.
type Reader struct {
	data      Rows
	partition id.Partition
	base      *wire.LogBase
	// The entries after the applied index have deleted deletedRanges, and then written rows. A nil value is a deletion.
	deletedRanges keys.RangeSet
	rows          map[string][]byte
	sortedKeys    []string
	// horizon is that of those entries.
	horizon partition.Horizon
}

// NewReader reads the partition's log. It fails unless the store has a complete replica of the partition.
func NewReader(partitionID id.Partition, data Data, scan LogScanner) (*Reader, error) {
	progress, err := data.LoadProgress(partitionID)
	if err != nil {
		return nil, err
	}
	tail := newLogTail(max(progress.GetAppliedIndex(), 1))
	_, err = scanRecords(scan, func(record *wire.LogRecord) {
		if id.Partition(record.Partition) == partitionID {
			tail.addRecord(record)
		}
	}, tail.addGap)
	if err != nil {
		return nil, err
	}
	base, err := findLastEntry(tail, progress)
	if err != nil {
		return nil, err
	}
	return NewReaderWithEntries(partitionID, data, base, tail.listEntries())
}

// NewReaderWithEntries takes the entries that continue data, up to base.
func NewReaderWithEntries(partitionID id.Partition, data Rows, base *wire.LogBase, entries []*wire.Entry) (*Reader, error) {
	r := &Reader{data: data, partition: partitionID, base: base, rows: map[string][]byte{}}
	for _, entry := range entries {
		if err := r.applyEntry(entry); err != nil {
			return nil, fmt.Errorf("entry %d: %w", entry.Index, err)
		}
	}
	r.sortedKeys = slices.Sorted(maps.Keys(r.rows))
	return r, nil
}

// findLastEntry advances tail.base over the entries that continue the applied data, and returns it. It fails unless
// they form a complete replica.
func findLastEntry(tail *logTail, progress *wire.Progress) (*wire.LogBase, error) {
	tail.joinSection(true)
	hasGap := tail.state.GetHasGap() && uint64(tail.applied) < tail.state.Base.Index
	if hasGap {
		// The rows are complete at their index, whose number is unknown.
		tail.base = proto.CloneOf(tail.state.Base)
	}
	switch {
	case tail.state.GetTombstone():
		return nil, errors.New("the replica was deleted")
	case len(progress.GetCopyCursor()) > 0:
		return nil, errors.New("the replica's data is incomplete or damaged")
	case tail.state != nil && (progress.GetCopyEpoch() != tail.state.CopyEpoch ||
		uint64(tail.applied) < tail.state.Base.GetIndex() && !hasGap):
		return nil, fmt.Errorf("the data at index %d does not continue the log of copy epoch %d", tail.applied, tail.state.CopyEpoch)
	}
	base := tail.base
	base.Index = uint64(tail.applied)
	for _, entry := range tail.listEntries() {
		base.Index, base.Number, base.Time = entry.Index, entry.Number, max(base.Time, entry.Time)
		base.Configuration = cmp.Or(entrylog.DecodeConfiguration(entry), base.Configuration)
	}
	if base.Index < progress.GetCopyIndex() {
		return nil, fmt.Errorf("the log ends at index %d, but a part of the data was copied at index %d", base.Index, progress.CopyIndex)
	}
	if base.Configuration.GetTable() == nil {
		return nil, errors.New("the WAL has no readable configuration of the partition")
	}
	return base, nil
}

func (r *Reader) applyEntry(entry *wire.Entry) error {
	content, err := entrylog.DecodeVerified(entry)
	if err != nil {
		return err
	}
	if content.ExpiryBounds != nil {
		r.horizon = r.horizon.AddBounds(content.ExpiryBounds)
	}
	for mutation := range content.ListMutations().IterateMutations() {
		switch mutation.Operation {
		case partition.OperationPut:
			r.rows[string(mutation.Key)] = mutation.Value
		case partition.OperationDelete:
			r.rows[string(mutation.Key)] = nil
		case partition.OperationDeleteRange:
			deleted := keys.Range{Start: mutation.Key, End: mutation.Value}
			r.deletedRanges = r.deletedRanges.Add(deleted)
			maps.DeleteFunc(r.rows, func(key string, _ []byte) bool { return deleted.Contains([]byte(key)) })
		}
	}
	return nil
}

// GetBase implements Source.
func (r *Reader) GetBase() *wire.LogBase { return r.base }

// ReadRange implements Source.
func (r *Reader) ReadRange(keyRange keys.Range, maxBytes int) (keys.Range, partition.Batch, error) {
	first, _ := slices.BinarySearch(r.sortedKeys, string(keyRange.Start))
	chunk := chunkBuilder{keyRange: keyRange, maxBytes: maxBytes, horizon: r.horizon, loggedKeys: r.sortedKeys[first:]}
	err := r.data.ScanRows(r.partition, keyRange, func(key, value []byte) bool {
		_, isOverwritten := r.rows[string(key)]
		return r.addLoggedRows(&chunk, key) && (isOverwritten || r.deletedRanges.Contains(key) || chunk.addRow(key, value))
	})
	if err != nil {
		return keys.Range{}, nil, err
	}
	r.addLoggedRows(&chunk, chunk.keyRange.End)
	return chunk.keyRange, chunk.batch, nil
}

// addLoggedRows adds the rows of the log that precede end, and reports whether they all fitted.
func (r *Reader) addLoggedRows(chunk *chunkBuilder, end []byte) bool {
	for ; len(chunk.loggedKeys) > 0 && chunk.loggedKeys[0] < string(end); chunk.loggedKeys = chunk.loggedKeys[1:] {
		if value := r.rows[chunk.loggedKeys[0]]; value != nil && !chunk.addRow([]byte(chunk.loggedKeys[0]), value) {
			return false
		}
	}
	return true
}

type chunkBuilder struct {
	keyRange keys.Range
	batch    partition.Batch
	maxBytes int
	horizon  partition.Horizon
	// loggedKeys holds the keys of the log's rows that are not added yet.
	loggedKeys []string
}

// addRow ends the chunk before key, and returns false, if the chunk is full.
func (c *chunkBuilder) addRow(key, value []byte) bool {
	if len(c.batch) >= c.maxBytes {
		c.keyRange.End = bytes.Clone(key)
		return false
	}
	if !c.horizon.CoversRow(key, value) {
		c.batch.Put(key, value)
	}
	return true
}
