package runengine

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// measureMergeRate returns the bytes a second that an endless merge writes beside steady commits and queries.
func measureMergeRate(commitRate, queryRate float64, isBehind bool) float64 {
	const writeTime, duration = time.Millisecond, 5 * time.Minute
	var now time.Duration
	e := &Engine{
		common:  engine.Options{GetBackgroundCores: func() float64 { return 0 }},
		options: Options{GetTime: func() time.Duration { return now }, Sleep: func(delay time.Duration) { now += delay }},
	}
	if isBehind {
		e.behindCount.Store(1)
	}
	writtenBytes := 0
	for start := now; now < duration; writtenBytes += writeBufferBytes {
		now += writeTime
		e.statistics.committedBytes.Store(int64(commitRate * now.Seconds()))
		e.statistics.gets.queryCount.Store(int64(queryRate * now.Seconds()))
		start = e.paceMerge(start, writeBufferBytes)
	}
	return float64(writtenBytes) / now.Seconds()
}

func TestMergesFollowCommitsOnlyWhileQueriesUseTheDisk(t *testing.T) {
	const commitRate, unpacedRate = 10 << 20, 1000 * writeBufferBytes
	for _, test := range []struct {
		name             string
		queryRate        float64
		isBehind         bool
		minRate, maxRate float64
	}{
		{"contended", 5000, false, 2 * commitRate, 2.6 * commitRate},
		{"few queries", 50, false, 0.99 * unpacedRate, unpacedRate},
		{"behind", 5000, true, 0.99 * unpacedRate, unpacedRate},
	} {
		if rate := measureMergeRate(commitRate, test.queryRate, test.isBehind); rate < test.minRate || rate > test.maxRate {
			t.Errorf("%s: merges wrote %.0f bytes a second, expected %.0f to %.0f", test.name, rate, test.minRate, test.maxRate)
		}
	}
}
