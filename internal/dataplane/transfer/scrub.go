package transfer

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ScrubBytes is the size of the range that one scrub entry compares. It is part of the wire format, since all
// replicas must end the range at the same key.
const ScrubBytes = 256 << 10

// Scrubber computes a replica's digests for scrub entries. Every consistent replica has the same data when it applies one.
type Scrubber struct {
	data *Data
	// loadCount is the number of snapshots that are being read. deletedRanges have been applied since the first of them.
	loadCount     int
	deletedRanges keys.RangeSet
	// index, unless it is 0, is the entry of the latest digest, which covers keyRange.
	index    id.Index
	keyRange keys.Range
}

// GetCursor returns the key at which the next scrub entry starts, or nil for the start of the partition.
func (s *Scrubber) GetCursor() []byte { return s.data.progress.ScrubCursor }

// ComputeDigest precedes the application of the scrub entry at index. It calls report unless the range is damaged or the
// replica leaves the term.
func (s *Scrubber) ComputeDigest(index id.Index, request *wire.ScrubRange, report func(digest uint64)) {
	d := s.data
	query := &partition.Query{Range: d.keyRange, ByteLimit: ScrubBytes}
	if len(request.StartKey) > 0 {
		query.Start = request.StartKey
	}
	before := d.replica.GetStatus()
	var digest uint64
	s.loadCount++
	d.LoadSnapshot(query, func(rows *partition.Rows) { digest = hashRows(rows.Puts) }, func(rows *partition.Rows, isIntact bool) {
		deletedRanges := s.deletedRanges
		if s.loadCount--; s.loadCount == 0 {
			s.deletedRanges = nil
		}
		if status := d.replica.GetStatus(); !status.CanAnswerAs(before.ID) || status.Promised != before.Promised {
			return
		}
		// The next applied entry saves the cursor.
		d.progress.ScrubCursor = rows.Covered.End
		if bytes.Equal(rows.Covered.End, d.keyRange.End) {
			d.progress.ScrubCursor = nil
		}
		for _, deleted := range deletedRanges {
			s.rewindCursor(deleted)
		}
		if isIntact {
			s.index, s.keyRange = index, rows.Covered
			d.host.statistics.ScrubbedEntries++
			report(digest)
		}
	})
}

// HandleDivergence marks the range of the scrub entry at index as damaged, because a quorum has another digest.
func (s *Scrubber) HandleDivergence(index id.Index) {
	if s.index == 0 || index != s.index {
		return
	}
	s.index = 0
	s.data.host.environment.HandleDivergence(s.data.partition)
	s.data.Damage.AddRanges(s.keyRange)
}

// applyBatch keeps a purged sort key out of the progress record.
func (s *Scrubber) applyBatch(batch partition.Batch) {
	if len(s.GetCursor()) == 0 && s.loadCount == 0 {
		return
	}
	for mutation := range batch.IterateMutations() {
		if mutation.Operation != partition.OperationDeleteRange {
			continue
		}
		if s.rewindCursor(mutation.GetRange()); s.loadCount > 0 {
			s.deletedRanges = s.deletedRanges.Add(mutation.GetRange())
		}
	}
}

func (s *Scrubber) rewindCursor(deleted keys.Range) {
	if deleted.Contains(s.GetCursor()) {
		s.data.progress.ScrubCursor = bytes.Clone(deleted.Start)
	}
}

func hashRows(rows partition.Batch) uint64 {
	var hashes []byte
	for row := range rows.IterateMutations() {
		hashes = binary.LittleEndian.AppendUint64(hashes, xxh3.HashSeed(row.Value, xxh3.Hash(row.Key)))
	}
	return xxh3.Hash(hashes)
}
