package quarantinedstore

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/staging"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Source has the unchanging rows of one replica.
type Source interface {
	// GetBase describes the last entry that the rows reflect.
	GetBase() *wire.LogBase
	// ReadRange returns a beginning of keyRange and its rows. That ends with the row that reaches maxBytes.
	ReadRange(keyRange keys.Range, maxBytes int) (keys.Range, partition.Batch, error)
}

// Extractor yields the rows that a partition has in a replica of itself or of an ancestor. The ancestor's own records are
// divided as its splits would have divided them.
type Extractor struct {
	source           Source
	isAncestor       bool
	hashes           layout.HashRange
	area, sourceArea keys.OwnArea
	// unread is the range of the following chunks.
	unread keys.Range
}

// NewExtractor takes a source with the rows of sourceID, which is targetID or an ancestor of it.
func NewExtractor(source Source, sourceID, targetID id.Partition) *Extractor {
	tableLayout := source.GetBase().Configuration.Table.GetLayout()
	return &Extractor{
		source: source, isAncestor: sourceID != targetID, hashes: tableLayout.GetRange(targetID.GetIndex()),
		area: keys.MakeOwnArea(targetID, tableLayout), sourceArea: keys.MakeOwnArea(sourceID, tableLayout),
		unread: keys.MakePartitionRange(targetID, tableLayout),
	}
}

// GetBase returns the base of the partition's log.
func (e *Extractor) GetBase() *wire.LogBase {
	base := e.source.GetBase()
	if e.isAncestor {
		base = proto.CloneOf(base)
		base.Configuration.Split, base.Configuration.Origin, base.Configuration.Forks = nil, nil, nil
	}
	return base
}

// IsDone reports whether the chunks have covered the partition.
func (e *Extractor) IsDone() bool { return e.unread.IsEmpty() }

// ReadChunk returns the next range and its rows.
func (e *Extractor) ReadChunk(maxBytes int) (covered keys.Range, rows partition.Batch, err error) {
	switch own := e.area.GetRange(); {
	case !e.isAncestor:
		covered, rows, err = e.source.ReadRange(e.unread, maxBytes)
	case own.Contains(e.unread.Start):
		covered, rows, err = e.readOwnRecords(maxBytes)
	case bytes.Compare(e.unread.Start, own.Start) < 0:
		covered, rows, err = e.readKeyRecords(keys.Range{Start: e.unread.Start, End: own.Start}, maxBytes)
	default:
		covered, rows, err = e.readKeyRecords(e.unread, maxBytes)
	}
	e.unread.Start = covered.End
	return covered, rows, err
}

// readKeyRecords leaves out the ancestor's own records, and those that it has staged.
func (e *Extractor) readKeyRecords(keyRange keys.Range, maxBytes int) (covered keys.Range, kept partition.Batch, _ error) {
	covered, rows, err := e.source.ReadRange(keyRange, maxBytes)
	for row := range rows.IterateMutations() {
		if !keys.IsOwnRecord(row.Key) {
			kept.Put(row.Key, row.Value)
		}
	}
	return covered, kept, err
}

func (e *Extractor) readOwnRecords(maxBytes int) (covered keys.Range, kept partition.Batch, _ error) {
	prefixLength, sourceRange := len(e.area), e.sourceArea.GetRange()
	if len(e.unread.Start) > prefixLength {
		sourceRange.Start = slices.Concat(e.sourceArea[:], e.unread.Start[prefixLength:])
	}
	read, rows, err := e.source.ReadRange(sourceRange, maxBytes)
	if err != nil {
		return keys.Range{}, nil, err
	}
	covered = keys.Range{Start: e.unread.Start, End: e.area.GetRange().End}
	if !bytes.Equal(read.End, sourceRange.End) {
		covered.End = slices.Concat(e.area[:], read.End[prefixLength:])
	}
	jobKey := append(e.area[:], staging.SessionJobName...)
	needsJob := covered.Contains(jobKey)
	for row := range rows.IterateMutations() {
		name := row.Key[prefixLength:]
		if needsJob && string(name) >= staging.SessionJobName {
			kept.Put(jobKey)
			needsJob = false
		}
		value, isInherited, err := staging.InheritRecord(name, row.Value, e.hashes)
		if err != nil {
			return keys.Range{}, nil, err
		}
		if isInherited {
			kept.Put(slices.Concat(e.area[:], name), value)
		}
	}
	if needsJob {
		kept.Put(jobKey)
	}
	return covered, kept, nil
}
