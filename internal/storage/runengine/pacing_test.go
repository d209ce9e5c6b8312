package runengine

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// measureMergeRate returns the bytes a second that an endless merge writes beside steady commits and queries.
func measureMergeRate(commitRate, queryRate float64, runCount int, isCopying bool) float64 {
	const writeTime, duration = time.Millisecond, 5 * time.Minute
	var now time.Duration
	e := &Engine{
		common:  engine.Options{GetBackgroundCores: func() float64 { return 0 }},
		options: Options{GetTime: func() time.Duration { return now }, Sleep: func(delay time.Duration) { now += delay }},
	}
	e.merges.engine = e
	e.behindCount.Store(countCrossing(0, runCount, behindRunCount))
	e.overdueCount.Store(countCrossing(0, runCount, overdueRunCount))
	writtenBytes := 0
	for start := now; now < duration; writtenBytes += writeBufferBytes {
		if now += writeTime; isCopying {
			e.merges.recordCopy()
		}
		e.statistics.committedBytes.Store(int64(commitRate * now.Seconds()))
		e.statistics.gets.queryCount.Store(int64(queryRate * now.Seconds()))
		start = e.merges.paceMerge(start, writeBufferBytes)
	}
	return float64(writtenBytes) / now.Seconds()
}

func TestMergesFollowCommitsOnlyWhileQueriesUseTheDisk(t *testing.T) {
	const commitRate, unpacedRate = 10 << 20, 1000 * writeBufferBytes
	for _, test := range []struct {
		name             string
		queryRate        float64
		runCount         int
		minRate, maxRate float64
	}{
		{"contended", 5000, 1, 3.6 * commitRate, 4.4 * commitRate},
		{"few queries", 50, 1, 0.99 * unpacedRate, unpacedRate},
		{"behind", 5000, behindRunCount, 7.2 * commitRate, 8.8 * commitRate},
		{"overdue", 5000, overdueRunCount, 0.99 * unpacedRate, unpacedRate},
	} {
		if rate := measureMergeRate(commitRate, test.queryRate, test.runCount, false); rate < test.minRate || rate > test.maxRate {
			t.Errorf("%s: merges wrote %.0f bytes a second, expected %.0f to %.0f", test.name, rate, test.minRate, test.maxRate)
		}
	}
}

func TestMergesYieldToCopiesUntilTheyAreOverdue(t *testing.T) {
	if rate := measureMergeRate(0, 0, 1, true); rate > 1.1*minMergeRate {
		t.Errorf("merges wrote %.0f bytes a second beside a copy, expected %d", rate, minMergeRate)
	}
	if rate := measureMergeRate(0, 0, overdueRunCount, true); rate < 100*minMergeRate {
		t.Errorf("overdue merges wrote only %.0f bytes a second beside a copy", rate)
	}
}
