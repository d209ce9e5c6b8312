package runengine

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
)

// baseSequence is the sequence number of the base run, which holds no delete.
const baseSequence = 0

// extent is a run.Index with the position of its blocks.
type extent struct {
	run.Descriptor
	index  *run.Index
	file   *dataFile
	offset int64
	// isIndexUnreadable is true if Open could not read the index. index is then a placeholder, and all segments are unreadable.
	isIndexUnreadable bool
	// paddingBytes follow an extent that Open has loaded, and are part of its file's usedBytes.
	paddingBytes int64
	// segmentCount counts its segments in current versions. Engine.mutex guards it.
	segmentCount int
	// extraReadCount counts the queries that have read it besides a newer run.
	extraReadCount atomic.Int64
}

// segment is the part of an extent that belongs to a run. Its range is not empty, and is inside that of the extent.
type segment struct {
	// startPrefix and endPrefix spare a search the cache misses of the keys of Range.
	startPrefix, endPrefix keyPrefix
	keys.Range
	extent *extent
	// sizeBytes is the segment's part of the extent's size.
	sizeBytes int64
	// isUnreadable makes queries skip the segment (unreadable.go). The manifest does not store it.
	isUnreadable bool
}

// sortedRun has segments in key order that do not overlap.
type sortedRun struct {
	sequence  uint64
	segments  []segment
	sizeBytes int64
	// hasUnreadable is true if any segment is unreadable.
	hasUnreadable bool
	// filter is that of the extent if the run has one segment. A lookup would otherwise miss the processor's cache five times
	// on its way to a filter that rejects it.
	filter run.KeyFilter
}

// version is one state of a partition.
type version struct {
	// runs is in descending order of sequence, and has no empty run.
	runs []sortedRun
	// progress is nil if the partition has no progress record.
	progress       []byte
	horizon        partition.Horizon
	isRetired      bool
	referenceCount atomic.Int32
	// absentItemCount is that of the partition.
	absentItemCount *atomic.Int64
}

// emptyVersion has no files, so its reference count has no meaning.
var emptyVersion = &version{}

func (v *version) isEmpty() bool { return len(v.runs) == 0 && v.progress == nil }

// makeSegment takes a range inside that of the extent.
func makeSegment(source *extent, keyRange keys.Range) segment {
	first, end := source.index.FindBlocks(keyRange)
	blockBytes := source.index.GetBlockOffset(end) - source.index.GetBlockOffset(first)
	return segment{
		startPrefix: makeKeyPrefix(keyRange.Start), endPrefix: makeKeyPrefix(keyRange.End), Range: keyRange,
		extent: source, sizeBytes: blockBytes + blockBytes*int64(source.IndexBytes)/int64(source.BlockBytes),
	}
}

// clipTo returns the part of s in keyRange, and false if there is none.
func (s segment) clipTo(keyRange keys.Range) (segment, bool) {
	clipped := s.Intersect(keyRange)
	switch {
	case clipped.IsEmpty():
		return segment{}, false
	case bytes.Equal(clipped.Start, s.Start) && bytes.Equal(clipped.End, s.End):
		return s, true
	default:
		part := makeSegment(s.extent, clipped)
		part.isUnreadable = s.isUnreadable
		return part, true
	}
}

// appendRemainder appends the parts of s that are outside holes, which all overlap it.
func (s segment) appendRemainder(segments []segment, holes keys.RangeSet) []segment {
	start := s.Start
	for _, hole := range holes {
		if before, exists := s.clipTo(keys.Range{Start: start, End: hole.Start}); exists {
			segments = append(segments, before)
		}
		start = hole.End
	}
	if rest, exists := s.clipTo(keys.Range{Start: start, End: s.End}); exists {
		segments = append(segments, rest)
	}
	return segments
}

// appendIntersection appends the parts of s that are inside ranges.
func (s segment) appendIntersection(segments []segment, ranges keys.RangeSet) []segment {
	for _, keyRange := range ranges.ListOverlapping(s.Range) {
		part, _ := s.clipTo(keyRange)
		segments = append(segments, part)
	}
	return segments
}

// measureRange returns the part of sizeBytes that lies in keyRange.
func (r *sortedRun) measureRange(keyRange keys.Range) (sizeBytes int64) {
	segments := r.findSegments(keyRange)
	if len(segments) == 0 {
		return 0
	}
	if len(segments) == len(r.segments) {
		sizeBytes = r.sizeBytes
	} else {
		for _, s := range segments {
			sizeBytes += s.sizeBytes
		}
	}
	for _, edge := range slices.Compact([]int{0, len(segments) - 1}) {
		clipped, _ := segments[edge].clipTo(keyRange)
		sizeBytes -= segments[edge].sizeBytes - clipped.sizeBytes
	}
	return sizeBytes
}

// findSegments returns the segments that overlap keyRange. A nil End means the single key Start.
func (r *sortedRun) findSegments(keyRange keys.Range) []segment {
	rest := r.segments[countSegmentsBefore(r.segments, keyRange.Start):]
	if keyRange.End == nil {
		if len(rest) == 0 || compareKeys(rest[0].startPrefix, makeKeyPrefix(keyRange.Start), rest[0].Start, keyRange.Start) > 0 {
			return nil
		}
		return rest[:1]
	}
	prefix := makeKeyPrefix(keyRange.End)
	return rest[:sort.Search(len(rest), func(index int) bool {
		return compareKeys(rest[index].startPrefix, prefix, rest[index].Start, keyRange.End) >= 0
	})]
}

// countSegmentsBefore returns the number of segments whose keys are all below key.
func countSegmentsBefore(segments []segment, key []byte) int {
	prefix := makeKeyPrefix(key)
	return sort.Search(len(segments), func(index int) bool {
		return compareKeys(segments[index].endPrefix, prefix, segments[index].End, key) > 0
	})
}

// findCandidates is findSegments, unless the run's filter rejects lookup, which is that of keyRange.
func (r *sortedRun) findCandidates(keyRange keys.Range, lookup *run.Lookup) []segment {
	if r.filter.RejectsLookup(lookup) {
		return nil
	}
	return r.findSegments(keyRange)
}

// matchSegments returns the best match of any of segments.
func matchSegments(segments []segment, lookup *run.Lookup) (best run.Match) {
	for index := 0; index < len(segments) && best != run.MatchPossible; index++ {
		best = max(best, segments[index].extent.index.MatchLookup(lookup))
	}
	return best
}

// reviewRow returns false for a delete that hides nothing in the older runs. deletedBytes estimates the large rows that
// it hides.
func reviewRow(row *partition.Mutation, older []sortedRun) (deletedBytes int64, isNeeded bool) {
	if row.Operation != partition.OperationDelete {
		return 0, true
	}
	keyRange := keys.Range{Start: row.Key}
	lookup := run.MakeLookup(keyRange)
	for index := range older {
		if found := older[index].findCandidates(keyRange, &lookup); matchSegments(found, &lookup) == run.MatchPossible {
			deletedBytes += found[0].extent.index.EstimateLargeRow(row.Key)
			isNeeded = true
		}
	}
	return deletedBytes, isNeeded
}

func makeRun(sequence uint64, segments []segment) sortedRun {
	made := sortedRun{sequence: sequence, segments: segments}
	for _, member := range segments {
		made.sizeBytes += member.sizeBytes
		made.hasUnreadable = made.hasUnreadable || member.isUnreadable
	}
	if len(segments) == 1 {
		made.filter = segments[0].extent.index.GetKeyFilter()
	}
	return made
}

// removeRanges returns a copy of runs in which the segments that isSelected accepts lack removed.
func removeRanges(runs []sortedRun, removed keys.RangeSet, isSelected func(sequence uint64, candidate *segment) bool) []sortedRun {
	if len(removed) == 0 {
		return slices.Clone(runs)
	}
	result := make([]sortedRun, 0, len(runs)+1)
	for _, original := range runs {
		var segments []segment
		copiedCount := 0
		for index, holes := range original.iterateOverlapping(removed) {
			if member := &original.segments[index]; isSelected(original.sequence, member) {
				if segments == nil {
					segments = make([]segment, 0, len(original.segments)+len(removed))
				}
				segments = member.appendRemainder(append(segments, original.segments[copiedCount:index]...), holes)
				copiedCount = index + 1
			}
		}
		if copiedCount == 0 {
			result = append(result, original)
		} else if segments = append(segments, original.segments[copiedCount:]...); len(segments) > 0 {
			if cap(segments) > 2*len(segments) {
				segments = slices.Clone(segments)
			}
			result = append(result, makeRun(original.sequence, segments))
		}
	}
	return result
}

// iterateOverlapping yields the index of each segment that overlaps ranges, with those that it overlaps. It compares no key
// of most other segments, of which purges can leave tens of thousands.
func (r *sortedRun) iterateOverlapping(ranges keys.RangeSet) iter.Seq2[int, keys.RangeSet] {
	return func(yield func(int, keys.RangeSet) bool) {
		for index := 0; len(ranges) > 0; index++ {
			if index += countSegmentsBefore(r.segments[index:], ranges[0].Start); index == len(r.segments) {
				return
			}
			member := &r.segments[index]
			if overlapping := ranges.ListOverlapping(member.Range); len(overlapping) > 0 && !yield(index, overlapping) {
				return
			}
			ranges = ranges[sort.Search(len(ranges), func(next int) bool { return bytes.Compare(ranges[next].End, member.End) > 0 }):]
		}
	}
}

func selectAll(uint64, *segment) bool { return true }

// insertSegments adds segments in key order to the run with sequence, which has nothing in their ranges. It modifies runs.
func insertSegments(runs []sortedRun, sequence uint64, added []segment) []sortedRun {
	if len(added) == 0 {
		return runs
	}
	position := sort.Search(len(runs), func(index int) bool { return runs[index].sequence <= sequence })
	if position == len(runs) || runs[position].sequence != sequence {
		return slices.Insert(runs, position, makeRun(sequence, added))
	}
	rest := runs[position].segments
	segments := make([]segment, 0, len(rest)+len(added))
	for _, member := range added {
		count := countSegmentsBefore(rest, member.Start)
		segments, rest = append(append(segments, rest[:count]...), member), rest[count:]
	}
	runs[position] = makeRun(sequence, append(segments, rest...))
	return runs
}

func (v *version) iterateSegments(yield func(*segment) bool) {
	for _, stored := range v.runs {
		for index := range stored.segments {
			if !yield(&stored.segments[index]) {
				return
			}
		}
	}
}

// iterateExtents yields each extent at least once.
func (v *version) iterateExtents(yield func(*extent) bool) {
	var source *extent
	for member := range v.iterateSegments {
		if source != member.extent {
			if source = member.extent; !yield(source) {
				return
			}
		}
	}
}

// iterateFiles yields each file at least once.
func (v *version) iterateFiles(yield func(*dataFile) bool) {
	var file *dataFile
	for source := range v.iterateExtents {
		if file != source.file {
			if file = source.file; !yield(file) {
				return
			}
		}
	}
}

// installLocked makes a new version current.
func (e *Engine) installLocked(p *partitionState, runs []sortedRun, progress []byte) {
	previous := p.current
	decoded := decodeProgress(progress)
	next := &version{runs: runs, progress: progress, horizon: decoded.ExpiryHorizon, isRetired: decoded.IsRetired}
	next.absentItemCount = &p.policy.absentItemCount
	next.referenceCount.Store(1)
	for added := range next.iterateSegments {
		added.extent.file.referenceCount++
		e.accountLocked(added, 1)
	}
	for removed := range previous.iterateSegments {
		e.accountLocked(removed, -1)
	}
	for file := range previous.iterateFiles {
		e.reviewFileLocked(file)
	}
	p.current = next
	if next.isRetired && !previous.isRetired {
		e.erasure.retiredCount++
	} else if previous.isRetired && !next.isRetired {
		e.erasure.retiredCount--
	}
	e.scheduleExpiryLocked(p)
	e.statistics.runCount.Add(int64(len(runs) - len(previous.runs)))
	e.behindCount.Add(countCrossing(len(previous.runs), len(runs), behindRunCount))
	e.overdueCount.Add(countCrossing(len(previous.runs), len(runs), overdueRunCount))
	e.congestedCount.Add(countCrossing(len(previous.runs), len(runs), congestedRunCount))
	if previous.referenceCount.Add(-1) == 0 {
		e.releaseFilesLocked(previous)
	}
	e.markUnsyncedLocked(p)
	e.merges.requestReviewLocked(p)
}

func (e *Engine) markUnsyncedLocked(p *partitionState) {
	if !p.isUnsynced {
		p.isUnsynced = true
		e.unsynced = append(e.unsynced, p)
	}
}

// countCrossing returns 1 if a count has risen to threshold, and -1 if it has fallen below it.
func countCrossing(previous, next, threshold int) int32 {
	switch {
	case previous < threshold && next >= threshold:
		return 1
	case previous >= threshold && next < threshold:
		return -1
	default:
		return 0
	}
}

// accountLocked adds a segment of a current version with a sign of 1, and removes it with -1.
func (e *Engine) accountLocked(counted *segment, sign int) {
	const extentOverheadBytes = 512
	source := counted.extent
	source.file.liveBytes += int64(sign) * counted.sizeBytes
	crossing := int64(countCrossing(source.segmentCount, source.segmentCount+sign, 1))
	source.file.liveExtentBytes += crossing * (source.GetSize() + source.paddingBytes)
	e.indexBytes += crossing * (int64(source.IndexBytes) + extentOverheadBytes)
	source.segmentCount += sign
}

// releaseVersion ends one reference. It does not block.
func (e *Engine) releaseVersion(released *version) {
	if released.referenceCount.Add(-1) == 0 && len(released.runs) > 0 {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.releaseFilesLocked(released)
	}
}

func (e *Engine) releaseFilesLocked(released *version) {
	for member := range released.iterateSegments {
		e.releaseFileLocked(member.extent.file)
	}
}
