package loading

import "github.com/dilworth-freight/keelson/internal/dataplane/partition"

const (
	// A RangePool keeps ranges up to these bounds, of one range's memory and of all of them.
	maxReusedRangeBytes, maxFreeRangeBytes = 64 << 10, 1 << 20
	// rangeOverheadBytes and rowOverheadBytes approximate the memory of a pinnedRange and of an element of its rows.
	rangeOverheadBytes, rowOverheadBytes = 160, 56
	maxFreeCount, maxReusedRowBytes      = 128, 4 << 10
	maxReusedKeyBytes                    = 512
)

// RangePool reuses the memory of loads and their ranges, which is most of what a cold read would allocate. The Loaders of one
// shard share it. The zero value is empty.
type RangePool struct {
	ranges    []*pinnedRange
	byteCount int
	sparePuts partition.SpareBuffer
	loads     partition.FreeList[load]
	rows      partition.FreeList[pinnedRow]
}

func (p *RangePool) takeRange() *pinnedRange {
	last := len(p.ranges) - 1
	if last < 0 {
		return &pinnedRange{}
	}
	taken := p.ranges[last]
	p.ranges[last] = nil
	p.ranges = p.ranges[:last]
	p.byteCount -= taken.measureMemory()
	return taken
}

func (p *RangePool) releaseRange(r *pinnedRange) {
	if byteCount := r.measureMemory(); byteCount <= maxReusedRangeBytes && p.byteCount+byteCount <= maxFreeRangeBytes {
		clear(r.rows)
		*r = pinnedRange{rows: r.rows[:0], puts: r.puts[:0]}
		p.ranges = append(p.ranges, r)
		p.byteCount += byteCount
	} else {
		p.sparePuts.KeepBuffer(r.puts)
	}
}

func (r *pinnedRange) measureMemory() int {
	return rangeOverheadBytes + cap(r.puts) + rowOverheadBytes*cap(r.rows)
}
