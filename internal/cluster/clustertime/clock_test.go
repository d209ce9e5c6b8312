package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/monotonic"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestReaderDetectsSuspend(t *testing.T) {
	for name, test := range map[string]struct{ elapsed, wallError time.Duration }{
		"at once": {}, "before a larger step back": {0, -2 * time.Hour}, "before an equal step back": {suspendCheckInterval, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			node := c.nodes[0]
			var reader Reader
			readClock := func() Reading { return reader.Read(node.follower.GetClock(), node.monotonicTime, node.getWallTime()) }
			testutil.RequireValue(t, "the reading", readClock(), node.readClock())
			c.suspendAll(time.Hour)
			node.monotonicTime, node.wallError = node.monotonicTime+test.elapsed, test.wallError
			testutil.RequireValue(t, "IsKnown at the first reading", readClock().IsKnown, false)
			testutil.RequireValue(t, "IsKnown at the second reading", readClock().IsKnown, false)
		})
	}
}

func TestReaderChecksForSuspendOnceInEachInterval(t *testing.T) {
	checkCount := 0
	boot := Boot{ReadSuspendedTime: func() time.Duration { checkCount++; return 0 }}
	clock := &Clock{isKnown: true, suspends: suspendDetector{boot: boot}}
	var reader Reader
	for now := time.Duration(0); now < 10*suspendCheckInterval; now += time.Microsecond {
		testutil.RequireValue(t, "the time", reader.Read(clock, now, ConvertDuration(now)).ExpiryTime, ConvertDuration(now))
	}
	testutil.RequireValue(t, "the number of checks", checkCount, 10)
}

// The clocks advance as for 100,000 holds of a shard in a second.
func BenchmarkRead(b *testing.B) {
	clock := &Clock{isKnown: true, suspends: makeSuspendDetector(Boot(monotonic.NewClock(0).DescribeBoot()))}
	reader := &Reader{}
	for name, read := range map[string]func(*Clock, time.Duration, id.Time) Reading{"Clock": (*Clock).Read, "Reader": reader.Read} {
		b.Run(name, func(b *testing.B) {
			for now := time.Duration(0); b.Loop(); now += 10 * time.Microsecond {
				read(clock, now, ConvertDuration(now))
			}
		})
	}
}
