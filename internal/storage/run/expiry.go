package run

import (
	"encoding/binary"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

const (
	// ExpiryQuantileCount is the number of times in an ExpirySummary.
	ExpiryQuantileCount = 8
	maxExpirySamples    = 256
	// fullShare is the encoding of an ExpirySummary.Share of 1.
	fullShare = 1 << 14
)

// ExpirySummary describes the items of an extent that have an expiry time.
type ExpirySummary struct {
	// Share is their part of the extent's size.
	Share      float64
	MaxVersion uint64
	// At Times[index], about index+1 eighths of their bytes have expired. The last time is exact.
	Times [ExpiryQuantileCount]id.Time
}

// expirySampler collects an ExpirySummary in constant memory.
type expirySampler struct {
	// samples holds the expiry time at each multiple of strideBytes in the itemBytes of the expiring items.
	samples                []id.Time
	itemBytes, strideBytes int64
	// highest has the highest version and the highest expiry time.
	highest partition.ItemHeader
}

// addRow takes a put, and its encoded size.
func (s *expirySampler) addRow(row *partition.Mutation, rowBytes int) {
	item, found := partition.FindExpiringItem(row.Key, row.Value)
	if !found {
		return
	}
	s.highest.Version = max(s.highest.Version, item.Version)
	s.highest.ExpireTime = max(s.highest.ExpireTime, item.ExpireTime)
	s.itemBytes += int64(rowBytes)
	for s.strideBytes = max(s.strideBytes, 1); s.itemBytes > maxExpirySamples*s.strideBytes; s.strideBytes *= 2 {
		keptCount := (len(s.samples) + 1) / 2
		for index := range keptCount {
			s.samples[index] = s.samples[2*index]
		}
		s.samples = s.samples[:keptCount]
	}
	for int64(len(s.samples))*s.strideBytes < s.itemBytes {
		s.samples = append(s.samples, item.ExpireTime)
	}
}

// encodeSummary takes the encoded size of all rows. It returns the share, MaxVersion and the differences of the times, as
// varints, or nothing if no item expires.
func (s *expirySampler) encodeSummary(totalBytes int64) []byte {
	if s.itemBytes == 0 {
		return nil
	}
	slices.Sort(s.samples)
	s.samples[len(s.samples)-1] = s.highest.ExpireTime
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(s.itemBytes*fullShare/totalBytes)), s.highest.Version)
	var previous id.Time
	for index := range ExpiryQuantileCount {
		quantile := s.samples[((index+1)*len(s.samples)-1)/ExpiryQuantileCount]
		encoded = binary.AppendUvarint(encoded, uint64(quantile-previous))
		previous = quantile
	}
	return encoded
}

// decodeExpirySummary returns nil for an empty encoding.
func decodeExpirySummary(encoded []byte) *ExpirySummary {
	if len(encoded) == 0 {
		return nil
	}
	input := fieldReader{data: encoded}
	summary := &ExpirySummary{Share: float64(min(input.readVarint(), fullShare)) / fullShare, MaxVersion: input.readVarint()}
	var previous id.Time
	for index := range summary.Times {
		previous += id.Time(input.readVarint())
		summary.Times[index] = previous
	}
	return summary
}
