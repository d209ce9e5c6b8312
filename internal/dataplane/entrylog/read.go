package entrylog

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// RecordReader is the node's WAL.
type RecordReader interface {
	// ReadRecords visits the WAL record at each of starts, or nil if that has been released, until visit returns false. A
	// failed read stops the process. It blocks, so it is called only during recovery and outside the shard.
	ReadRecords(starts []id.Position, visit func(*wire.LogRecord) bool)
}

// Read reads consecutive entries of one log from the WAL. The log can change in any way meanwhile.
type Read struct {
	// Entries ends early at maxBytes, and before a record that has been released.
	Entries   []*wire.Entry
	ByteCount int

	reader            RecordReader
	partition         id.Partition
	first             id.Index
	positions         []id.Position
	maxBytes          int
	hasReleasedRecord bool
}

// PrepareRead names at most maxCount entries from first on, which follows the base.
func (l *Log) PrepareRead(reader RecordReader, partitionID id.Partition, first id.Index, maxCount, maxBytes int) *Read {
	positions := l.positions[first-l.GetBaseIndex()-1:]
	return &Read{
		reader: reader, partition: partitionID, first: first, maxBytes: maxBytes,
		positions: slices.Clone(positions[:min(len(positions), maxCount)]),
	}
}

// Execute blocks, and runs outside the shard.
func (r *Read) Execute() {
	r.reader.ReadRecords(r.positions, func(record *wire.LogRecord) bool {
		if r.hasReleasedRecord = record == nil; r.hasReleasedRecord {
			return false
		}
		index := r.first + id.Index(len(r.Entries))
		if id.Partition(record.Partition) != r.partition || id.Index(record.Entry.GetIndex()) != index {
			panic(fmt.Sprintf("partition %v: the WAL record of entry %d holds entry %d of partition %v",
				r.partition, index, record.Entry.GetIndex(), id.Partition(record.Partition)))
		}
		r.Entries = append(r.Entries, record.Entry)
		r.ByteCount += len(record.Entry.Payload) + OverheadBytes
		return r.ByteCount < r.maxBytes
	})
}

// AssertNotReleased panics if the WAL has released a record of read that the log still refers to.
func (l *Log) AssertNotReleased(read *Read) {
	if count := len(read.Entries); read.hasReleasedRecord && slices.Contains(l.positions, read.positions[count]) {
		panic(fmt.Sprintf("partition %v: the WAL has released entry %d", read.partition, read.first+id.Index(count)))
	}
}
