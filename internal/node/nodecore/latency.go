package nodecore

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// RequestClass separates the requests whose latencies differ.
type RequestClass int

// The classes.
const (
	RequestRead RequestClass = iota
	RequestWrite
	requestClassCount
)

// A histogram has 1<<octaveBits buckets for each doubling of the latency from minLatency on.
const (
	minLatency                     = time.Millisecond
	octaveBits, latencyBucketCount = 2, 48
)

// latencyCounters counts a shard's requests by their latency.
type latencyCounters [requestClassCount][latencyBucketCount]atomic.Uint64

// latencyHistogram holds the number of requests in each bucket.
type latencyHistogram [latencyBucketCount]uint64

func findLatencyBucket(latency time.Duration) int {
	units := uint64(max(latency, minLatency) / (minLatency >> octaveBits))
	octave := bits.Len64(units) - 1 - octaveBits
	return min((octave-1)<<octaveBits+int(units>>octave), latencyBucketCount-1)
}

// getBucketStart returns the lowest latency of a bucket, other than that of the first.
func getBucketStart(bucket int) time.Duration {
	const stepCount = 1 << octaveBits
	return minLatency / stepCount * time.Duration(stepCount+bucket%stepCount) << (bucket / stepCount)
}

// RecordLatency takes the time from the arrival of a client's request to its response. Copies yield to it.
func (s *Shard) RecordLatency(class RequestClass, latency time.Duration) {
	s.latencies[class][findLatencyBucket(latency)].Add(1)
}

// sumLatencies returns the totals since the start of the process.
func (r *resources) sumLatencies() (totals [requestClassCount]latencyHistogram) {
	for _, s := range r.shards {
		for class := range totals {
			for bucket := range totals[class] {
				totals[class][bucket] += s.latencies[class][bucket].Load()
			}
		}
	}
	return totals
}

// countSince returns the number of requests from firstBucket on that earlier lacks.
func (h *latencyHistogram) countSince(earlier *latencyHistogram, firstBucket int) (count uint64) {
	for bucket := firstBucket; bucket < len(h); bucket++ {
		count += h[bucket] - earlier[bucket]
	}
	return count
}

// findP99Since returns the bucket of the 99th percentile of the requests that earlier lacks.
func (h *latencyHistogram) findP99Since(earlier *latencyHistogram) (bucket int) {
	for totalCount := h.countSince(earlier, 0); 100*h.countSince(earlier, bucket+1) > totalCount; {
		bucket++
	}
	return bucket
}
