package entrylog

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// sizeSampleBytes is the least distance between two samples of a sizeIndex.
const sizeSampleBytes = 64 << 10

// sizeIndex samples the cumulative size of a log. WAL positions do not give that size, because all partitions share the WAL.
type sizeIndex struct {
	samples []sizeSample
	// unsampledBytes is at most the size of the entries after the last sample.
	unsampledBytes uint64
}

// sizeSample holds the size of the entries through index, from an arbitrary origin.
type sizeSample struct {
	index      id.Index
	totalBytes uint64
}

func (s *sizeIndex) addEntry(entry *wire.Entry) {
	if s.unsampledBytes += MeasureEntry(entry); s.unsampledBytes < sizeSampleBytes {
		return
	}
	sample := sizeSample{id.Index(entry.Index), s.unsampledBytes}
	if count := len(s.samples); count > 0 {
		sample.totalBytes += s.samples[count-1].totalBytes
	}
	s.samples, s.unsampledBytes = append(s.samples, sample), 0
}

func (s *sizeIndex) countSamplesBefore(index id.Index) int {
	count, _ := slices.BinarySearchFunc(s.samples, index, func(sample sizeSample, index id.Index) int { return cmp.Compare(sample.index, index) })
	return count
}

func (s *sizeIndex) removeFrom(index id.Index) {
	s.samples, s.unsampledBytes = s.samples[:s.countSamplesBefore(index)], 0
}

func (s *sizeIndex) removeBefore(index id.Index) {
	s.samples = slices.Clone(s.samples[s.countSamplesBefore(index):])
}

// estimateBytes returns a lower bound of the size of the entries in [first, last].
func (s *sizeIndex) estimateBytes(first, last id.Index) uint64 {
	start, end := s.countSamplesBefore(first-1), s.countSamplesBefore(last+1)
	if start >= end {
		return 0
	}
	return s.samples[end-1].totalBytes - s.samples[start].totalBytes
}
