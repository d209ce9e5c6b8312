package run

import (
	"bytes"
	"slices"
)

const (
	maxSortKeyRangeCount = 8
	// Sort keys are truncated to maxSortKeyBoundBytes, which keeps their order.
	maxSortKeyBoundBytes = 60
	// The ranges of an extent take at most minSortKeyRangeBytes plus its size over sortKeyRangeDivisor.
	minSortKeyRangeBytes, sortKeyRangeDivisor = 2 * (1 + maxSortKeyBoundBytes), 2048
)

// sortKeyRanges contains the sort keys of all items of an extent, whatever their partition key. It is a sequence of
// inclusive lower and upper bounds in ascending order, each after its length.
//
// An extent is older than the write that asks for a new item. A sort key that ascends with time therefore lies in the gap
// after its predecessors, which proves its absence at no cost in memory for each row.
type sortKeyRanges []byte

func truncateSortKey(sortKey []byte) []byte { return sortKey[:min(len(sortKey), maxSortKeyBoundBytes)] }

func (r sortKeyRanges) isValid() bool {
	input := fieldReader{data: r}
	for len(input.data) > 0 {
		input.readField()
		input.readField()
	}
	return !input.hasFailed
}

// overlapsBounds takes truncated, inclusive bounds. A nil high is open.
func (r sortKeyRanges) overlapsBounds(low, high []byte) bool {
	for input := (fieldReader{data: r}); len(input.data) > 0; {
		if first, last := input.readField(), input.readField(); bytes.Compare(last, low) >= 0 {
			return high == nil || bytes.Compare(first, high) <= 0
		}
	}
	return false
}

// sortKeyCollector builds sortKeyRanges. Of the gaps between sort keys, it keeps those whose ends have the shortest
// common prefix.
type sortKeyCollector struct {
	ranges []collectedRange
	// latest is the result of the last findRange, at which the next one begins.
	latest int
}

type collectedRange struct {
	low, high sortKeyBound
	// sharedLength is that of the common prefix of low and the previous range's high.
	sharedLength int
}

type sortKeyBound struct {
	data   [maxSortKeyBoundBytes]byte
	length uint8
}

func (b *sortKeyBound) getKey() []byte        { return b.data[:b.length] }
func (b *sortKeyBound) setKey(sortKey []byte) { b.length = uint8(copy(b.data[:], sortKey)) }

// isSimilar reports whether sortKey seems to belong to the same sequence as b. A gap inside a sequence would reject few
// keys, and every lookup would have to pass over it.
func (b *sortKeyBound) isSimilar(sortKey []byte) bool {
	return len(sortKey) == int(b.length) && 2*measureCommonPrefix(b.getKey(), sortKey) >= len(sortKey)
}

func (c *sortKeyCollector) addSortKey(sortKey []byte) {
	sortKey = truncateSortKey(sortKey)
	if c.findRange(sortKey) {
		return
	}
	position := c.latest
	switch {
	case position > 0 && c.ranges[position-1].high.isSimilar(sortKey):
		c.ranges[position-1].high.setKey(sortKey)
	case position < len(c.ranges) && c.ranges[position].low.isSimilar(sortKey):
		c.ranges[position].low.setKey(sortKey)
	default:
		var bound sortKeyBound
		bound.setKey(sortKey)
		c.ranges = slices.Insert(c.ranges, position, collectedRange{low: bound, high: bound})
	}
	c.measureGap(position)
	c.measureGap(position + 1)
	if len(c.ranges) > maxSortKeyRangeCount {
		c.joinRanges()
	}
}

// findRange sets latest to the first range that does not end below sortKey, and reports whether that contains it.
func (c *sortKeyCollector) findRange(sortKey []byte) bool {
	first, end := 0, len(c.ranges)
	for position := min(c.latest, end-1); first < end; position = (first + end) / 2 {
		switch candidate := &c.ranges[position]; {
		case bytes.Compare(sortKey, candidate.high.getKey()) > 0:
			first = position + 1
		case bytes.Compare(sortKey, candidate.low.getKey()) < 0:
			end = position
		default:
			c.latest = position
			return true
		}
	}
	c.latest = first
	return false
}

// measureGap updates the gap before the range at position, if there is one.
func (c *sortKeyCollector) measureGap(position int) {
	if position > 0 && position < len(c.ranges) {
		next := &c.ranges[position]
		next.sharedLength = measureCommonPrefix(c.ranges[position-1].high.getKey(), next.low.getKey())
	}
}

// findNarrowestGap returns the position of the range after that gap. There must be two ranges.
func (c *sortKeyCollector) findNarrowestGap() int {
	narrowest := 1
	for position := 2; position < len(c.ranges); position++ {
		if c.ranges[position].sharedLength > c.ranges[narrowest].sharedLength {
			narrowest = position
		}
	}
	return narrowest
}

func (c *sortKeyCollector) joinRanges() {
	position := c.findNarrowestGap()
	c.ranges[position-1].high = c.ranges[position].high
	c.ranges = slices.Delete(c.ranges, position, position+1)
}

// appendRanges appends the sortKeyRanges of an extent with blockBytes.
func (c *sortKeyCollector) appendRanges(output []byte, blockBytes int64) []byte {
	for start := len(output); ; output = output[:start] {
		for index := range c.ranges {
			output = appendField(appendField(output, c.ranges[index].low.getKey()), c.ranges[index].high.getKey())
		}
		if int64(len(output)-start) <= minSortKeyRangeBytes+blockBytes/sortKeyRangeDivisor {
			return output
		}
		c.joinRanges()
	}
}
