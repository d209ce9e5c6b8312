package loading

import "github.com/dilworth-freight/keelson/internal/dataplane/partition"

const (
	// A RangePool keeps ranges up to these bounds, of one range's memory and of all of them.
	maxReusedRangeBytes, maxFreeRangeBytes = 64 << 10, 1 << 20
	// rangeOverheadBytes and rowOverheadBytes approximate the memory of a pinnedRange and of an element of its rows.
	rangeOverheadBytes, rowOverheadBytes = 160, 56
	maxFreeCount                         = 256
	// The buffers of single rows have the same bounds.
	maxReusedRowBytes, maxFreeRowBytes = 8 << 10, 1 << 20
	maxReusedKeyBytes                  = 512
)

// RangePool reuses the memory of loads and their ranges, which is most of what a cold read would allocate. The Loaders of one
// shard share it. The zero value is empty.
type RangePool struct {
	ranges    []*pinnedRange
	byteCount int
	sparePuts partition.SpareBuffer
	loads     partition.FreeList[load]
	rows      partition.FreeList[pinnedRow]
	// rowBuffers have a capacity of rowBufferBytes together.
	rowBuffers     []partition.Batch
	rowBufferBytes int
}

// takeRowBuffer may return nil.
func (p *RangePool) takeRowBuffer() (taken partition.Batch) {
	if last := len(p.rowBuffers) - 1; last >= 0 {
		taken, p.rowBuffers[last] = p.rowBuffers[last], nil
		p.rowBuffers, p.rowBufferBytes = p.rowBuffers[:last], p.rowBufferBytes-cap(taken)
	}
	return taken
}

func (p *RangePool) releaseRowBuffer(buffer partition.Batch) {
	if size := cap(buffer); size > 0 && size <= maxReusedRowBytes && p.rowBufferBytes+size <= maxFreeRowBytes {
		p.rowBuffers, p.rowBufferBytes = append(p.rowBuffers, buffer[:0]), p.rowBufferBytes+size
	}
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
