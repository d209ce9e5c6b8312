package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ErrNotLoaded ends a request that has missed a row and has changed nothing.
var ErrNotLoaded = errors.New("a row is not loaded")

// ListingObserver follows the listing of a Partition.
type ListingObserver interface {
	// ObserveListing takes a listing entry that batch stores. It may retain key, and extend batch.
	ObserveListing(batch *partition.Batch, key []byte, value ListingValue)
	// ObserveEnd takes the end time of a workflow, or 1 if that is unknown.
	ObserveEnd(endTime id.Time)
	// ObserveResumption follows a change after which a workflow is no longer parked.
	ObserveResumption()
}

// Partition reads and writes the workflow records of one primary.
type Partition struct {
	partition.Primary
	*Codec
	Observer ListingObserver
	// IsPaused holds messages, timers, Run functions and effects. They stay in the schedule for a later primary.
	IsPaused bool
	// Counters is the zero value until TryReadCounters has succeeded. It includes uncommitted entries.
	Counters Counters
}

// Counters holds the records of a partition that stay in memory.
type Counters struct {
	IsLoaded                 bool
	NumberLimit, EffectCount uint64
	EffectExcess             CountExcess
	TimeOffset               TimeOffset
	CutMark                  CutMark
}

// MakePrefix returns the prefix of the partition's records of a kind.
func (p *Partition) MakePrefix(kind keys.Kind) []byte {
	return keys.AppendPartitionPrefix(nil, p.GetOwnArea(), kind)
}

// MakeIDPrefix returns the prefix of the records of a kind under a workflow ID, for all types.
func (p *Partition) MakeIDPrefix(workflowID string, kind keys.Kind) []byte {
	return keys.AppendKeyPrefix(nil, p.GetID().GetTable(), workflowID, kind)
}

// MakeKey returns the prefix of a workflow's records of a kind. The key and its extensions are valid until the next call.
func (p *Partition) MakeKey(workflow Key, kind keys.Kind) []byte {
	const maxKeyBytes = 4 << 10
	p.keyBuffer = slices.Grow(p.keyBuffer[:0], maxKeyBytes)
	return AppendName(keys.AppendKeyPrefix(p.keyBuffer, p.GetID().GetTable(), workflow.ID, kind), workflow.Type)
}

// TryReadRow names the row of key. summarize may be nil.
func (p *Partition) TryReadRow(key []byte, summarize partition.Summarizer) (isLoaded bool) {
	_, _, isLoaded = p.TryGet(key, summarize)
	return isLoaded
}

// ReadMessage returns the message under key, or nil if there is none. summarize is nil or SummarizeMessage.
func (p *Partition) ReadMessage(key []byte, summarize partition.Summarizer) (message *wire.StoredMessage, isLoaded bool) {
	data, found, isLoaded := p.TryGet(key, summarize)
	if found {
		message = &wire.StoredMessage{}
		DecodeRecord(data, message)
	}
	return message, isLoaded
}

// ReadCounter reads the record of KindNumberLimit or KindEffectCount.
func (p *Partition) ReadCounter(kind keys.Kind) (value uint64, isLoaded bool) {
	data, _, isLoaded := p.TryGet(p.MakePrefix(kind), nil)
	value, _ = binary.Uvarint(data)
	return value, isLoaded
}

// WriteCounter is the inverse of ReadCounter.
func (p *Partition) WriteCounter(batch *partition.Batch, kind keys.Kind, value uint64) {
	var key [32]byte
	var encoded [binary.MaxVarintLen64]byte
	batch.Put(keys.AppendPartitionPrefix(key[:0], p.GetOwnArea(), kind), binary.AppendUvarint(encoded[:0], value))
}

// TryReadCounters reads Counters once. No instance, outbox or queue exists before that.
func (p *Partition) TryReadCounters() (isLoaded bool) {
	if p.Counters.IsLoaded {
		return true
	}
	numberLimit, hasNumberLimit := p.ReadCounter(KindNumberLimit)
	storedCount, _, hasEffectCount := p.TryGet(p.MakePrefix(KindEffectCount), nil)
	effectCount, effectExcess := decodeEffectCount(storedCount)
	timeOffset, hasTimeOffset := p.readTimeOffset()
	cutMark, hasCutMark := p.readCutMark()
	if !hasNumberLimit || !hasEffectCount || !hasTimeOffset || !hasCutMark {
		return false
	}
	p.Counters = Counters{true, max(numberLimit, 1), effectCount, effectExcess, timeOffset, cutMark}
	return true
}

// IsDiskFull reports whether the node refuses writes for lack of space.
func (p *Partition) IsDiskFull() bool {
	code, _ := p.CheckCapacity()
	return code == wire.Code_CODE_RESOURCE_EXHAUSTED
}

// CommitBatch runs done after batch, which may be empty, and everything before it has committed.
func (p *Partition) CommitBatch(batch *partition.Batch, done partition.Completion) {
	if len(*batch) == 0 {
		p.AddBarrier(done)
	} else {
		p.Propose(*batch, done)
	}
}

// Bounds on the rows of one slice of a scan of the partition.
const (
	SliceRows  = 128
	sliceBytes = 256 << 10
)

// Row is a workflow's record that a scan of the partition has selected.
type Row struct {
	Workflow Key
	Kind     keys.Kind
	// Suffix follows the workflow type. Value is nil for KindState.
	Suffix, Value []byte
}

// GetScanStart returns the first argument of ReadRows in a scan.
func (p *Partition) GetScanStart() []byte { return p.GetRange().Start }

// ReadRows returns the records of kinds in one slice of a scan. next is nil at the end of the partition.
func (p *Partition) ReadRows(start []byte, kinds ...keys.Kind) (rows []Row, next []byte, isLoaded bool) {
	query := partition.Query{Range: keys.Range{Start: start, End: p.GetRange().End}, RowLimit: SliceRows, ByteLimit: sliceBytes}
	// The partition's own records may be damaged or numerous, so no slice covers them.
	switch ownRecords := p.GetOwnArea().GetRange(); {
	case ownRecords.Contains(start):
		query.Start = ownRecords.End
	case bytes.Compare(start, ownRecords.Start) < 0:
		query.End, next = ownRecords.Start, ownRecords.End
	}
	rowCount := 0
	byteCount := 0
	isLoaded = p.TryScan(query, func(key, value []byte) bool {
		prefixLength := keys.MeasurePrefix(key)
		kind := keys.Kind(key[prefixLength-1])
		isSelected := slices.Contains(kinds, kind) && !keys.IsOwnRecord(key)
		if isSelected {
			workflowType, suffix := SplitName(key[prefixLength:])
			row := Row{Workflow: Key{workflowType, keys.DecodePartitionKey(key)}, Kind: kind, Suffix: bytes.Clone(suffix)}
			if kind != KindState {
				row.Value = bytes.Clone(value)
			}
			rows = append(rows, row)
		}
		rowCount++
		byteCount += len(key) + len(value)
		switch {
		case rowCount < SliceRows && byteCount < sliceBytes:
			return true
		case isSelected:
			next = keys.MakeSuccessor(key)
		default:
			// One partition key can have millions of items.
			next = keys.MakePrefixEnd(key[:prefixLength])
		}
		return false
	})
	return rows, next, isLoaded
}
