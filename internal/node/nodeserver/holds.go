package nodeserver

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// holdBounds are the upper bounds of the histogram's buckets.
var holdBounds = [...]time.Duration{
	20 * time.Microsecond, 50 * time.Microsecond, 100 * time.Microsecond, 200 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, time.Second,
}

// longestHoldWindow is the least time for which a hold counts as recent. The most is twice that.
const longestHoldWindow = time.Minute

// holdStatistics describes how long a shard's lock was held, in wall-clock time. That lock guards it, which makes it
// cheaper than a prometheus.Histogram.
type holdStatistics struct {
	// counts ends with the holds above every bound.
	counts [len(holdBounds) + 1]uint64
	total  time.Duration
	// longest belongs to the window that ends at windowEnd, and previousLongest to the one before.
	longest, previousLongest, windowEnd time.Duration
}

func (s *holdStatistics) recordHold(start, duration time.Duration) {
	index := 0
	for index < len(holdBounds) && duration > holdBounds[index] {
		index++
	}
	s.counts[index]++
	s.total += duration
	s.advanceWindow(start)
	s.longest = max(s.longest, duration)
}

func (s *holdStatistics) advanceWindow(now time.Duration) {
	if now < s.windowEnd {
		return
	}
	s.previousLongest = 0
	if now < s.windowEnd+longestHoldWindow {
		s.previousLongest = s.longest
	}
	s.longest = 0
	s.windowEnd = now.Truncate(longestHoldWindow) + longestHoldWindow
}

var (
	holdHistogram = prometheus.NewDesc("keelson_shard_lock_hold_seconds", "Time for which a shard's lock was held.", nil, nil)
	longestHold   = prometheus.NewDesc("keelson_shard_lock_longest_hold_seconds", "Longest hold of a shard's lock in the last one to two minutes.", nil, nil)
)

// holdCollector is a prometheus.Collector of the holds of all shards.
type holdCollector struct{ node *node }

func (c holdCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- holdHistogram
	descriptions <- longestHold
}

func (c holdCollector) Collect(metrics chan<- prometheus.Metric) {
	var sum holdStatistics
	c.node.enterShards(allShards, func(runner *shardRunner) {
		holds := &runner.lock.holds
		holds.advanceWindow(c.node.getMonotonicTime())
		for index, count := range holds.counts {
			sum.counts[index] += count
		}
		sum.total += holds.total
		sum.longest = max(sum.longest, holds.longest, holds.previousLongest)
	})
	buckets := map[float64]uint64{}
	var count uint64
	for index, bound := range holdBounds {
		count += sum.counts[index]
		buckets[bound.Seconds()] = count
	}
	metrics <- prometheus.MustNewConstHistogram(holdHistogram, count+sum.counts[len(holdBounds)], sum.total.Seconds(), buckets)
	metrics <- prometheus.MustNewConstMetric(longestHold, prometheus.GaugeValue, sum.longest.Seconds())
}
