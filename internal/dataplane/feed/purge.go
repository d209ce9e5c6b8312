package feed

import (
	"bytes"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The changes are in version order, so only a scan of the backlog finds those of a key. A purge therefore hides them from
// deliveries at once, and a pass over the backlog erases those of all purges that precede the pass.

// Bounds on the changes of one slice of a pass.
const sliceRows, sliceBytes = 1024, 256 << 10

type pendingPurge struct {
	partitionKey string
	version      uint64
}

// purgeSet holds the purges whose changes may still be stored, including uncommitted ones.
type purgeSet struct {
	// pending is in version order. versions has the last version of each key.
	pending  []pendingPurge
	versions map[string]uint64
	pass     *job.Scan
	// The running pass has erased the changes up to position, and ends at endVersion.
	position, endVersion uint64
	isStarting           bool
}

func (s *purgeSet) addPurge(partitionKey string, version uint64) {
	if s.versions == nil {
		s.versions = map[string]uint64{}
	}
	s.pending = append(s.pending, pendingPurge{partitionKey, version})
	s.versions[partitionKey] = version
}

func (s *purgeSet) hidesChange(change *keelsonv1.Change) bool {
	return change.Version < s.versions[change.PartitionKey]
}

// makeErasureStart returns the start of a range of changes for which keys.Range.NeedsErasure is true.
func (f *Feed) makeErasureStart() []byte {
	return append(f.records.MakePrefix(keys.KindChange-1), 0xff)
}

// RecordPurge extends batch, which purges partitionKey and must be the next one that the primary proposes.
func (f *Feed) RecordPurge(batch *partition.Batch, partitionKey string) {
	if len(f.readers) == 0 {
		// Files may still hold the trimmed changes of a deleted subscription.
		batch.DeleteRange(f.makeErasureStart(), keys.MakePrefixEnd(f.records.MakePrefix(keys.KindChange)))
		f.trimmedVersion = f.lastVersion
		return
	}
	f.engine.encoder.change.Purged = true
	f.appendChange(batch, partitionKey)
	batch.Put(f.makeStateKey(stateOfPurge, f.lastVersion), []byte(partitionKey))
	f.purges.addPurge(strings.Clone(partitionKey), f.lastVersion)
	for _, r := range f.readers {
		if r.cursor < r.uncertainVersion {
			r.uncertainVersion = f.lastVersion
		}
		// The lag and the retention count from the oldest change that is not hidden, which the next attempt finds.
		if r.hasOldestAge && r.oldestKeyHash == layout.HashKey(partitionKey) {
			if r.hasOldestAge = false; r.attempt == nil || !r.attempt.isInFlight {
				r.advanceCursor(r.cursor, 0)
			}
		}
	}
}

// startErasure starts a pass for the pending purges, once they and the changes before them have committed.
func (f *Feed) startErasure() {
	s := &f.purges
	if s.pass == nil && len(s.pending) > 0 {
		s.pass = f.jobs.NewScan(job.DeleteSpace, f.eraseSlice)
	}
	if len(s.pending) == 0 || s.isStarting || s.pass.IsRunning() {
		return
	}
	s.isStarting, s.position, s.endVersion = true, 0, s.pending[len(s.pending)-1].version
	f.records.AddBarrier(func(succeeded bool) {
		if s.isStarting = false; succeeded {
			s.pass.Start()
		}
	})
}

// eraseSlice replaces the rows from the slice's first hidden change to its last one. Only a range deletion makes the store
// erase their bytes.
func (f *Feed) eraseSlice() job.Result {
	s := &f.purges
	s.position = max(s.position, f.trimmedVersion)
	if s.position >= s.endVersion {
		return f.finishErasure()
	}
	query := partition.Query{RowLimit: sliceRows, ByteLimit: sliceBytes}
	query.Range = keys.Range{Start: f.makeChangeBound(s.position), End: f.makeChangeBound(s.endVersion)}
	var erased keys.Range
	var puts partition.Batch
	var rowCount, byteCount, keptBytes int
	position, emptyEnd := s.endVersion, s.endVersion
	if !f.records.GetCommitted().TryScan(query, func(key, value []byte) bool {
		emptyEnd = min(emptyEnd, decodeVersion(key)-1)
		if _, encoded := splitChange(value); s.hidesChange(decodeChange(encoded)) {
			if erased.Start == nil {
				erased.Start = bytes.Clone(key)
			}
			erased.End, keptBytes = keys.MakeSuccessor(key), len(puts)
		} else if erased.Start != nil {
			puts.Put(key, value)
		}
		rowCount++
		if byteCount += len(value); rowCount < sliceRows && byteCount < sliceBytes {
			return true
		}
		position = decodeVersion(key)
		return false
	}) {
		return job.Load()
	}
	if s.position == f.trimmedVersion {
		f.trimmedVersion = emptyEnd // An earlier primary may have trimmed more.
	}
	s.position = position
	var batch partition.Batch
	if erased.Start != nil {
		batch.DeleteRange(erased.Start, erased.End)
	}
	return job.Propose(append(batch, puts[:keptBytes]...))
}

// finishErasure also erases the bytes of the trimmed changes.
func (f *Feed) finishErasure() job.Result {
	s := &f.purges
	var batch partition.Batch
	batch.DeleteRange(f.makeErasureStart(), f.makeChangeBound(f.trimmedVersion))
	batch.DeleteRange(f.makeStateKey(stateOfPurge, 0), f.makeStateKey(stateOfPurge, s.endVersion+1))
	f.records.Propose(batch, nil)
	f.forgetRecentChanges(s.endVersion)
	s.pending = slices.DeleteFunc(s.pending, func(finished pendingPurge) bool {
		if s.versions[finished.partitionKey] <= s.endVersion {
			delete(s.versions, finished.partitionKey)
		}
		return finished.version <= s.endVersion
	})
	return job.Finish()
}
