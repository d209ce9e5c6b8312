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
	// isClipped is true if the range is smaller than that of the extent.
	isClipped bool
}

// sortedRun has segments in key order that do not overlap.
type sortedRun struct {
	sequence  uint64
	segments  []segment
	sizeBytes int64
	// hasUnreadable is true if any segment is unreadable, and hasClipped if any lacks a part of its extent's range.
	hasUnreadable, hasClipped bool
	// usedCount, unless it is nil, is the length of the longest run that shares the array of segments. Engine.mutex guards it.
	usedCount *int
	// filter is that of the extent if the run has one segment. A lookup would otherwise miss the processor's cache five times
	// on its way to a filter that rejects it.
	filter run.KeyFilter
}

// version is one state of a partition.
type version struct {
	// runs is in descending order of sequence, and has no empty run.
	runs []sortedRun
	// files has each file of the segments once, and holds a reference to it.
	files []fileUse
	// expiringCount is the number of segments whose extents have items with an expiry time.
	expiringCount int
	// progress is nil if the partition has no progress record.
	progress       []byte
	horizon        partition.Horizon
	isRetired      bool
	referenceCount atomic.Int32
	// absentItemCount is that of the partition.
	absentItemCount *atomic.Int64
}

// fileUse counts the segments of a version in one file.
type fileUse struct {
	file         *dataFile
	segmentCount int
}

// emptyVersion has no files, so its reference count has no meaning.
var emptyVersion = &version{}

func (v *version) isEmpty() bool { return len(v.runs) == 0 && v.progress == nil }

// makeSegment takes a range inside that of the extent.
func makeSegment(source *extent, keyRange keys.Range) segment {
	first, end := source.index.FindBlocks(keyRange)
	blockBytes := source.index.GetBlockOffset(end) - source.index.GetBlockOffset(first)
	return segment{
		isClipped:   !bytes.Equal(keyRange.Start, source.index.Range.Start) || !bytes.Equal(keyRange.End, source.index.Range.End),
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
	made.summarizeSegments(segments)
	return made
}

// summarizeSegments follows the addition of segments.
func (r *sortedRun) summarizeSegments(added []segment) {
	for _, member := range added {
		r.sizeBytes += member.sizeBytes
		r.hasUnreadable = r.hasUnreadable || member.isUnreadable
		r.hasClipped = r.hasClipped || member.isClipped
	}
	if r.filter = (run.KeyFilter{}); len(r.segments) == 1 {
		r.filter = r.segments[0].extent.index.GetKeyFilter()
	}
}

// appendSegments takes segments above those of r, and usually copies none of the others: a copy appends thousands of times.
func (r *sortedRun) appendSegments(added []segment) {
	if r.usedCount == nil || *r.usedCount != len(r.segments) || cap(r.segments)-len(r.segments) < len(added) {
		r.segments, r.usedCount = slices.Clip(r.segments), new(int)
	}
	r.segments = append(r.segments, added...)
	*r.usedCount = len(r.segments)
	r.summarizeSegments(added)
}

// removeRanges returns a copy of runs in which the segments that isSelected accepts lack removed.
func removeRanges(runs []sortedRun, removed keys.RangeSet, isSelected func(sequence uint64, candidate *segment) bool) []sortedRun {
	if len(removed) == 0 {
		return append(make([]sortedRun, 0, len(runs)+1), runs...)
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
	if countSegmentsBefore(rest, added[0].Start) == len(rest) {
		runs[position].appendSegments(added)
		return runs
	}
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

// iterateChanges yields the segments that v lacks with a sign of 1, and those that runs lacks with -1. It can yield others
// with both signs.
func (v *version) iterateChanges(runs []sortedRun) iter.Seq2[*segment, int] {
	return func(yield func(*segment, int) bool) {
		for previous := v.runs; len(previous)+len(runs) > 0; {
			var removed, added []segment
			hasRemoved := len(previous) > 0 && (len(runs) == 0 || previous[0].sequence >= runs[0].sequence)
			if len(runs) > 0 && (len(previous) == 0 || runs[0].sequence >= previous[0].sequence) {
				added, runs = runs[0].segments, runs[1:]
			}
			if hasRemoved {
				removed, previous = previous[0].segments, previous[1:]
			}
			removed, added = trimCommonSegments(removed, added)
			for index := range added {
				if !yield(&added[index], 1) {
					return
				}
			}
			for index := range removed {
				if !yield(&removed[index], -1) {
					return
				}
			}
		}
	}
}

// trimCommonSegments removes the leading and trailing segments that have the same extent and size in both.
func trimCommonSegments(first, second []segment) (_, _ []segment) {
	if count := min(len(first), len(second)); count > 0 && &first[0] == &second[0] {
		return first[count:], second[count:]
	}
	isSame := func(a, b *segment) bool { return a.extent == b.extent && a.sizeBytes == b.sizeBytes }
	for len(first) > 0 && len(second) > 0 && isSame(&first[0], &second[0]) {
		first, second = first[1:], second[1:]
	}
	for len(first) > 0 && len(second) > 0 && isSame(&first[len(first)-1], &second[len(second)-1]) {
		first, second = first[:len(first)-1], second[:len(second)-1]
	}
	return first, second
}

// countSegment takes the arguments of accountLocked. fileIndex is a guess of the index in v.files, and the result is that index.
func (v *version) countSegment(counted *segment, sign, fileIndex int) int {
	if file := counted.extent.file; fileIndex >= len(v.files) || v.files[fileIndex].file != file {
		if fileIndex = slices.IndexFunc(v.files, func(use fileUse) bool { return use.file == file }); fileIndex < 0 {
			fileIndex, v.files = len(v.files), append(v.files, fileUse{file: file})
		}
	}
	v.files[fileIndex].segmentCount += sign
	if counted.extent.index.Expiry != nil {
		v.expiringCount += sign
	}
	return fileIndex
}

// installLocked makes a new version current. Its time does not depend on the segments that stay.
func (e *Engine) installLocked(p *partitionState, runs []sortedRun, progress []byte) {
	previous := p.current
	next := &version{runs: runs, progress: progress}
	next.horizon, next.isRetired = decodeProgress(progress)
	next.absentItemCount = &p.policy.absentItemCount
	next.referenceCount.Store(1)
	next.files, next.expiringCount = slices.Clone(previous.files), previous.expiringCount
	fileIndex := 0
	for changed, sign := range previous.iterateChanges(runs) {
		e.accountLocked(changed, sign)
		fileIndex = next.countSegment(changed, sign, fileIndex)
	}
	next.files = slices.DeleteFunc(next.files, func(use fileUse) bool { return use.segmentCount == 0 })
	for _, use := range next.files {
		use.file.referenceCount++
	}
	for _, use := range previous.files {
		e.reviewFileLocked(use.file)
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
		previous.releaseFilesLocked(e)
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
		released.releaseFilesLocked(e)
	}
}

func (v *version) releaseFilesLocked(e *Engine) {
	for _, use := range v.files {
		e.releaseFileLocked(use.file)
	}
}
