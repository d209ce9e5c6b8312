// Package staging prepares the split of a partition while it serves. It is pure logic.
//
// A partition's own records are not in the order of their hashes, so a clone cannot divide them by a key range. The primary
// therefore copies each into the own area of the child that needs it (owner.go), with ordinary entries:
//
//  1. It logs a marker, and replaces the records of both children with SessionJobName.
//  2. From then on, each proposal gets a staged copy of every mutation of an own record.
//  3. It copies the existing records in slices. Their reads include uncommitted entries, so no slice revives a deleted record.
//
// A staging belongs to one term. A later primary that finds the marker deletes the staged records.
package staging

import (
	"bytes"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// slicePause follows each full slice. Slices without a pause take half of a busy primary's time (journal/split-node.md).
const slicePause = 40 * time.Millisecond

// Stager stages the records of one primary, and deletes those that are no longer needed.
type Stager struct {
	primary partition.Primary
	jobs    *job.Scope
	area    keys.OwnArea
	// childAreas holds the left and the right child's. The right one starts at middleHash.
	childAreas [2]keys.OwnArea
	middleHash uint64
	// current is nil unless a staging is running or complete.
	current *staging
	cleanup *job.Scan
	// needsCleanup is true while the areas may hold records that belong to no staging.
	needsCleanup bool
}

// NewStager takes a primary whose partition can have children.
func NewStager(primary partition.Primary, jobs *job.Scope) *Stager {
	s := &Stager{primary: primary, jobs: jobs, area: primary.GetOwnArea()}
	tableLayout := primary.GetTable().GetLayout()
	children := tableLayout.GetChildren(primary.GetID().GetIndex())
	for side, index := range children {
		s.childAreas[side] = keys.MakeOwnArea(id.MakePartition(primary.GetID().GetTable(), index), tableLayout)
	}
	s.middleHash = tableLayout.GetRange(children[1]).First
	s.cleanup = jobs.NewScan(job.DeleteSpace, s.deleteStaleRecords)
	return s
}

func (s *Stager) makeMarker() []byte {
	return append(keys.AppendPartitionPrefix(nil, s.area, record.KindSchedule), byte(record.MarkerOfSplit))
}

func (s *Stager) deleteAreas(batch *partition.Batch) {
	for _, area := range s.childAreas {
		batch.DeleteRange(area.GetRange().Start, area.GetRange().End)
	}
}

// HandleMarker follows the read of a committed marker, which can be that of the present staging.
func (s *Stager) HandleMarker() {
	s.needsCleanup = s.current == nil
	s.cleanup.Start()
}

func (s *Stager) deleteStaleRecords() job.Result {
	if !s.needsCleanup {
		return job.Finish()
	}
	s.needsCleanup = false
	var batch partition.Batch
	s.deleteAreas(&batch)
	batch.Delete(s.makeMarker())
	return job.Propose(batch)
}

// PrepareDiscard ends the staging. It extends batch, which deletes discarded, so that no staged record outlives its marker.
func (s *Stager) PrepareDiscard(discarded keys.RangeSet, batch *partition.Batch) {
	if s.current != nil {
		s.current.refuse("a key range has been discarded")
	}
	if discarded.Contains(s.makeMarker()) {
		s.deleteAreas(batch)
	}
}

// Start begins a staging whose slices read about sliceBytes. No other may be running. onResult runs in a later event, when
// the staging is complete or has met a record that refuses the split.
func (s *Stager) Start(sliceBytes int, onResult func()) partition.Staging {
	var batch partition.Batch
	s.deleteAreas(&batch)
	batch.Put(s.makeMarker())
	for _, area := range s.childAreas {
		batch.Put(append(area[:], SessionJobName...))
	}
	s.primary.Propose(batch, nil)
	started := &staging{Stager: s, sliceBytes: sliceBytes, cursor: s.area.GetRange().Start}
	s.current, s.needsCleanup = started, false
	s.jobs.NewScan(job.WriteSpace, func() job.Result {
		if started.isComplete || started.refusal != "" {
			return job.Finish().Then(onResult)
		}
		return started.copySlice()
	}).Start()
	return started
}

// staging implements partition.Staging.
type staging struct {
	*Stager
	sliceBytes int
	// The records before cursor are staged. kindEnd follows the last record that the cursor's kind had when the copy reached
	// that kind, or is nil between two kinds. Later records need no copy, which could otherwise follow them for ever.
	cursor, kindEnd        []byte
	needsPause, isComplete bool
	refusal                string
	keyBuffer              []byte
}

func (s *staging) GetResult() (isComplete bool, refusal string) {
	return s.isComplete && s.refusal == "", s.refusal
}

func (s *staging) Cancel() { s.refuse("the preparation was cancelled") }

func (s *staging) refuse(refusal string) {
	if s.refusal == "" {
		s.refusal, s.current = refusal, nil
		s.HandleMarker()
	}
}

func (s *staging) AppendCopies(copies, batch partition.Batch) partition.Batch {
	for mutation := range batch.IterateMutations() {
		switch {
		case s.refusal != "":
		case mutation.Operation == partition.OperationDeleteRange:
			s.copyRangeDeletion(&copies, mutation.GetRange().Intersect(s.area.GetRange()))
		case bytes.HasPrefix(mutation.Key, s.area[:]):
			s.copyMutation(&copies, mutation)
		}
	}
	return copies
}

// copyRangeDeletion takes a part of the own area.
func (s *staging) copyRangeDeletion(copies *partition.Batch, deleted keys.Range) {
	if deleted.IsEmpty() {
		return
	}
	for _, area := range s.childAreas {
		staged := area.GetRange()
		if name, isInside := bytes.CutPrefix(deleted.Start, s.area[:]); isInside {
			staged.Start = slices.Concat(area[:], name)
		}
		if name, isInside := bytes.CutPrefix(deleted.End, s.area[:]); isInside {
			staged.End = slices.Concat(area[:], name)
		}
		copies.DeleteRange(staged.Start, staged.End)
	}
}

// copyMutation takes a put or a delete of an own record.
func (s *staging) copyMutation(copies *partition.Batch, mutation partition.Mutation) {
	name := mutation.Key[len(s.area):]
	matched, areas := findRule(name), s.childAreas[:]
	switch matched.owner {
	case ownerBoth:
	case ownerLeft:
		areas = areas[:1]
	case ownerByKey:
		if matched.findHash(name[len(matched.prefix):]) < s.middleHash {
			areas = areas[:1]
		} else {
			areas = areas[1:]
		}
	case ownerNeither:
		return
	case ownerNone:
		if mutation.Operation == partition.OperationPut {
			s.refuse(matched.refusal)
		}
		return
	}
	if matched.convertValue != nil && mutation.Operation == partition.OperationPut {
		mutation.Value = matched.convertValue(mutation.Value)
	}
	for side := range areas {
		s.keyBuffer = append(append(s.keyBuffer[:0], areas[side][:]...), name...)
		mutation.Key = s.keyBuffer
		copies.Add(mutation)
	}
}

func (s *staging) copySlice() job.Result {
	switch {
	case s.needsPause:
		s.needsPause = false
		return job.Continue(slicePause)
	case s.kindEnd == nil && !s.findNextKind():
		return job.Load()
	case s.isComplete:
		return job.Continue(0)
	}
	var copies partition.Batch
	var next []byte
	byteCount := 0
	query := partition.Query{Range: keys.Range{Start: s.cursor, End: s.kindEnd}, RowLimit: s.sliceBytes/minRecordBytes + 1}
	isLoaded := s.primary.TryScan(query, func(key, value []byte) bool {
		s.copyMutation(&copies, partition.Mutation{Operation: partition.OperationPut, Key: key, Value: value})
		if byteCount += max(len(key)+len(value), minRecordBytes); byteCount >= s.sliceBytes {
			next = keys.MakeSuccessor(key)
		}
		return next == nil
	})
	switch {
	case !isLoaded:
		return job.Load()
	case s.refusal != "":
		return job.Continue(0)
	case next != nil:
		s.cursor, s.needsPause = next, true
	default:
		s.cursor, s.kindEnd = s.makeKindRange(s.kindEnd).End, nil
	}
	return job.Propose(copies)
}

// minRecordBytes is the least that a record counts in a slice.
const minRecordBytes = 48

// makeKindRange returns the range of the records that have the kind of key.
func (s *staging) makeKindRange(key []byte) keys.Range {
	return record.MakePrefixRange(bytes.Clone(key[:len(s.area)+1]))
}

// findNextKind sets kindEnd, or isComplete if no record follows the cursor.
func (s *staging) findNextKind() (isLoaded bool) {
	findKey := func(query partition.Query) (found []byte, isLoaded bool) {
		query.RowLimit = 1
		isLoaded = s.primary.TryScan(query, func(key, _ []byte) bool {
			found = bytes.Clone(key)
			return false
		})
		return found, isLoaded
	}
	first, isLoaded := findKey(partition.Query{Range: keys.Range{Start: s.cursor, End: s.area.GetRange().End}})
	if s.isComplete = isLoaded && first == nil; !isLoaded || s.isComplete {
		return isLoaded
	}
	last, isLoaded := findKey(partition.Query{Range: s.makeKindRange(first), Reverse: true})
	if isLoaded {
		s.cursor, s.kindEnd = first, keys.MakeSuccessor(last)
	}
	return isLoaded
}
