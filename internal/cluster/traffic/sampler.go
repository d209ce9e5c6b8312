// Package traffic estimates the rate and the latency of requests, and finds the busiest tables, partitions and keys. Each
// node reports a summary of its sampled requests in its heartbeats, and the manager leader adds them up. It is pure.
package traffic

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// SampleInterval is the mean number of requests for one sample.
	SampleInterval = 16
	windowDuration = 3 * time.Second
	// reservoirSize bounds the memory, and lets a key with 1% of a node's requests stand out.
	reservoirSize = 1024
	maxKeyBytes   = 128
	// A key with fewer samples may have them by chance.
	minKeySampleCount = 3
	// These bound the size of a heartbeat.
	maxReportedTables, maxReportedPartitions, maxReportedKeys = 16, 4, 4

	// Bucket i holds the latencies up to firstBucketBound * 2^(i/bucketsPerOctave).
	firstBucketBound              = 50 * time.Microsecond
	bucketsPerOctave, bucketCount = 4, 88
)

// Operations names the elements of wire.TrafficReport.Latencies.
var Operations = [...]string{"get", "scan", "write", "call", "send"}

// FindOperation returns the index of request in Operations, or -1.
func FindOperation(request *wire.Request) int {
	return slices.Index([]bool{request.Get != nil, request.Scan != nil, request.Write != nil, request.Call != nil, request.Send != nil}, true)
}

// sampledKey holds no pointer, so sampling makes no garbage.
type sampledKey struct {
	partition id.Partition
	length    int
	bytes     [maxKeyBytes]byte
}

// Sampler summarizes the sampled requests of one node. Its zero value is ready.
type Sampler struct {
	random      rand.PCG
	windowStart time.Duration
	latencies   [len(Operations)][bucketCount]uint32
	// reservoir is a uniform sample of the window's sampleCount requests.
	reservoir   []sampledKey
	sampleCount uint64
	report      *wire.TrafficReport
}

// AddSample takes a request whose operation is in Operations. It does not retain it.
func (s *Sampler) AddSample(request *wire.Request, latency time.Duration) {
	bucket := math.Ceil(bucketsPerOctave * math.Log2(max(float64(latency)/float64(firstBucketBound), 1)))
	s.latencies[FindOperation(request)][min(int(bucket), bucketCount-1)]++
	_, key, _ := request.GetRoutingKey()
	sample := sampledKey{partition: id.Partition(request.Partition)}
	sample.length = copy(sample.bytes[:], key)
	s.sampleCount++
	if len(s.reservoir) < reservoirSize {
		s.reservoir = append(s.reservoir, sample)
	} else if index := s.random.Uint64() % s.sampleCount; index < reservoirSize {
		s.reservoir[index] = sample
	}
}

// GetReport returns the immutable summary of the last complete window.
func (s *Sampler) GetReport(now time.Duration) *wire.TrafficReport {
	elapsed := now - s.windowStart
	if s.report != nil && elapsed < windowDuration {
		return s.report
	}
	s.report = &wire.TrafficReport{}
	if s.sampleCount > 0 {
		s.report.RatePerSample = float32(SampleInterval / max(elapsed, windowDuration).Seconds())
		for _, counts := range s.latencies {
			length := len(counts)
			for length > 0 && counts[length-1] == 0 {
				length--
			}
			s.report.Latencies = append(s.report.Latencies, &wire.LatencyHistogram{Counts: slices.Clone(counts[:length])})
		}
		// Sorting in place needs no map. It also makes the samples of a table or a partition adjacent.
		slices.SortFunc(s.reservoir, func(a, b sampledKey) int {
			return cmp.Or(cmp.Compare(a.partition, b.partition), slices.Compare(a.bytes[:a.length], b.bytes[:b.length]))
		})
		s.report.Tables = s.listBusiest(maxReportedTables, 1, func(key sampledKey) sampledKey {
			return sampledKey{partition: id.MakePartition(key.partition.GetTable(), 0)}
		})
		s.report.Partitions = s.listBusiest(maxReportedPartitions, 1, func(key sampledKey) sampledKey { return sampledKey{partition: key.partition} })
		s.report.Keys = s.listBusiest(maxReportedKeys, minKeySampleCount, func(key sampledKey) sampledKey { return key })
	}
	*s = Sampler{random: s.random, windowStart: now, reservoir: s.reservoir[:0], report: s.report}
	return s.report
}

func (s *Sampler) listBusiest(limit, minCount int, selectGroup func(sampledKey) sampledKey) (rates []*wire.SampledRate) {
	ratePerElement := s.report.RatePerSample * float32(s.sampleCount) / float32(len(s.reservoir))
	for start, end := 0, 0; start < len(s.reservoir); start = end {
		group := selectGroup(s.reservoir[start])
		for end < len(s.reservoir) && selectGroup(s.reservoir[end]) == group {
			end++
		}
		rate := ratePerElement * float32(end-start)
		if end-start < minCount || len(rates) == limit && rate <= rates[limit-1].RequestsPerSecond {
			continue
		}
		rates = append(rates[:min(len(rates), limit-1)], &wire.SampledRate{
			Partition: uint64(group.partition), Key: strings.ToValidUTF8(string(group.bytes[:group.length]), ""), RequestsPerSecond: rate,
		})
		slices.SortStableFunc(rates, func(a, b *wire.SampledRate) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	}
	return rates
}
