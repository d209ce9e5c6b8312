package runengine

import (
	"fmt"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// An error of the medium proves nothing about the stored bytes, however long it lasts. The blocks therefore stay in their run
// and in the manifest, as unreadable segments. Queries skip those, and only newer runs merge. A segment becomes readable again
// when a retry has verified its blocks, and otherwise stays until a commit deletes its range.

// readRetryInterval is the shortest time between two retries in one partition.
const readRetryInterval = time.Second

// readRetrier marks segments as unreadable, and reads them again.
type readRetrier struct {
	engine *Engine
	// queue holds the partitions whose retry is due. Engine.mutex guards it.
	queue []*partitionState
}

// listRanges returns the keys of the segments that isSelected accepts.
func (v *version) listRanges(isSelected func(sequence uint64, candidate *segment) bool) keys.RangeSet {
	var ranges []keys.Range
	for _, stored := range v.runs {
		for index := range stored.segments {
			if candidate := &stored.segments[index]; isSelected(stored.sequence, candidate) {
				ranges = append(ranges, candidate.Range)
			}
		}
	}
	return keys.MakeRangeSet(ranges)
}

func selectUnreadable(_ uint64, candidate *segment) bool { return candidate.isUnreadable }

// replaceSegmentsLocked applies replace to the parts in ranges of the current segments that isSelected accepts.
func (r *readRetrier) replaceSegmentsLocked(p *partitionState, ranges keys.RangeSet, isSelected func(uint64, *segment) bool, replace func(segment) segment) {
	e := r.engine
	runs := removeRanges(p.current.runs, ranges, isSelected)
	for _, stored := range p.current.runs {
		var replaced []segment
		for index, member := range stored.segments {
			if isSelected(stored.sequence, &stored.segments[index]) {
				replaced = member.appendIntersection(replaced, ranges)
			}
		}
		for index, member := range replaced {
			replaced[index] = replace(member)
		}
		runs = insertSegments(runs, stored.sequence, replaced)
	}
	e.installLocked(p, runs, p.current.progress)
}

// markUnreadable makes queries skip a range of one extent.
func (r *readRetrier) markUnreadable(partitionID id.Partition, source *extent, keyRange keys.Range) {
	e := r.engine
	var marked keys.RangeSet
	now := e.options.GetTime()
	e.mutex.Lock()
	if p := e.partitions[partitionID]; p != nil {
		isSelected := func(_ uint64, candidate *segment) bool { return candidate.extent == source && !candidate.isUnreadable }
		if marked = p.current.listRanges(isSelected).Intersect(keys.RangeSet{keyRange}); len(marked) > 0 {
			e.common.Damage.AddUnreadableRanges(marked)
			e.requestSyncLocked(0) // The manifest names the damaged file.
			p.readRetryTime = max(p.readRetryTime, now+readRetryInterval)
			r.replaceSegmentsLocked(p, marked, isSelected, func(part segment) segment {
				part.isUnreadable = true
				return part
			})
		}
	}
	e.mutex.Unlock()
	if len(marked) > 0 {
		e.common.Logger.Error("key ranges are unreadable", "partition", partitionID.String(), "ranges", fmt.Sprint(marked))
		e.common.OnDamage()
	}
}

// RetryUnreadable implements engine.Engine.
func (e *Engine) RetryUnreadable(partitionID id.Partition) keys.RangeSet {
	now := e.options.GetTime()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p := e.partitions[partitionID]
	if p == nil {
		return nil
	}
	unreadable := p.current.listRanges(selectUnreadable)
	if len(unreadable) > 0 && now >= p.readRetryTime {
		p.readRetryTime = math.MaxInt64
		e.retrier.queue = append(e.retrier.queue, p)
		e.common.OnWork()
	}
	return unreadable
}

// retryReads reads the unreadable segments of one partition.
func (r *readRetrier) retryReads() (hasWorked bool, err error) {
	e := r.engine
	start := e.options.GetTime()
	e.mutex.Lock()
	if len(r.queue) == 0 {
		e.mutex.Unlock()
		return false, nil
	}
	p := r.queue[0]
	r.queue = fifo.DropPrefix(r.queue, 1)
	pinned := p.current
	pinned.referenceCount.Add(1)
	e.mutex.Unlock()
	defer e.releaseVersion(pinned)
	var sources []*extent
	segments := map[*extent][]segment{}
	for member := range pinned.iterateSegments {
		if member.isUnreadable {
			if segments[member.extent] == nil {
				sources = append(sources, member.extent)
			}
			segments[member.extent] = append(segments[member.extent], *member)
		}
	}
	for index := 0; index < len(sources) && err == nil; index++ {
		if source := sources[index]; source.isIndexUnreadable {
			err = r.retryIndex(p, source)
		} else {
			err = r.retryBlocks(p, source, segments[source])
		}
	}
	end := e.options.GetTime()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// A failing read can take seconds, in which the disk serves no other.
	p.readRetryTime = end + max(readRetryInterval, end-start)
	return true, err
}

// retryBlocks takes unreadable segments of source.
func (r *readRetrier) retryBlocks(p *partitionState, source *extent, segments []segment) error {
	e := r.engine
	c := e.newCursor(p.id, segments, keys.MakeFullRange(), readForMerge)
	defer c.Close()
	var readable, invalid []keys.Range
	for len(c.segments) > 0 {
		for c.openSegment(); c.firstBlock < c.endBlock; c.firstBlock++ {
			blockRange := source.index.GetBlockRange(c.firstBlock).Intersect(c.clipped)
			switch cause, err := c.verifyBlock(c.firstBlock); {
			case err != nil:
				return err
			case cause == nil:
				readable = append(readable, blockRange)
			case !medium.IsMediumError(cause):
				invalid = append(invalid, blockRange)
			}
		}
	}
	e.removeDamage(p.id, source, keys.MakeRangeSet(invalid))
	r.markReadable(p, source, source, keys.MakeRangeSet(readable))
	return nil
}

// retryIndex replaces an extent whose index Open could not read.
func (r *readRetrier) retryIndex(p *partitionState, placeholder *extent) error {
	e := r.engine
	loaded := &extent{Descriptor: placeholder.Descriptor, file: placeholder.file, offset: placeholder.offset}
	switch err := e.readIndex(loaded); {
	case err != nil || loaded.isIndexUnreadable:
		return err
	case loaded.index == nil:
		e.removeDamage(p.id, placeholder, keys.RangeSet{keys.MakeFullRange()})
	default:
		r.markReadable(p, placeholder, loaded, keys.RangeSet{loaded.index.Range})
	}
	return nil
}

// markReadable replaces the unreadable segments of source in ranges with readable ones of replacement.
func (r *readRetrier) markReadable(p *partitionState, source, replacement *extent, ranges keys.RangeSet) {
	e := r.engine
	isSelected := func(_ uint64, candidate *segment) bool { return candidate.extent == source && candidate.isUnreadable }
	e.mutex.Lock()
	if ranges = p.current.listRanges(isSelected).Intersect(ranges); len(ranges) > 0 {
		r.replaceSegmentsLocked(p, ranges, isSelected, func(part segment) segment { return makeSegment(replacement, part.Range) })
	}
	e.mutex.Unlock()
	if len(ranges) > 0 {
		e.common.Logger.Info("key ranges are readable again", "partition", p.id.String(), "ranges", fmt.Sprint(ranges))
	}
}
