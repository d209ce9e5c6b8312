package replica

import (
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// clockSampleLifetime keeps two clocks that were wrong at different times from forming a quorum.
	clockSampleLifetime = time.Second
	// clockTolerance is the lead of a follower's clock over the partition time that is not worth an adjustment.
	clockTolerance = id.Time(time.Millisecond / time.Microsecond)
)

// clockSample is a follower's wall clock minus the primary's monotonic clock. The message delay makes it too low.
type clockSample struct {
	offset id.Time
	time   time.Duration
}

func toPartitionTime(monotonic time.Duration) id.Time { return id.Time(monotonic / time.Microsecond) }

// GetTime implements partition.Primary. The partition time continues from the time of the log's last entry, follows the
// monotonic clock since this process appended that entry, and jumps forward only to a time that a quorum's wall clocks
// have reached.
func (p *Primary) GetTime() id.Time { return toPartitionTime(p.host.now) + p.clockOffset }

func (p *Primary) sampleClock(f *follower, wallTime id.Time) {
	f.clock = clockSample{wallTime - toPartitionTime(p.host.now), p.host.now}
	if p.isServing && f.clock.offset > p.clockOffset+clockTolerance {
		p.synchronizeClock()
	}
}

func (p *Primary) synchronizeClock() {
	h := p.host
	agreed := findAgreed(p, p.quorum, h.wallTime-toPartitionTime(h.now), func(f *follower) id.Time {
		if f.clock.time == 0 || (p.isServing && h.now-f.clock.time > clockSampleLifetime) {
			return math.MinInt64
		}
		return f.clock.offset
	})
	p.clockOffset = max(p.clockOffset, agreed)
}
