package nodecore

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The minimum of the present and the previous minDelayPeriod is subtracted from each delay. That removes the distance and
	// the usual sync, so that only pauses, queues and retransmissions remain.
	minDelayPeriod = 10 * time.Second
	// minDelayWindow lets heartbeats in quick succession share a report. It is just below their usual interval.
	minDelayWindow = 800 * time.Millisecond
	// minAppendCount is the number of acknowledgements in a window below which a node is not reported.
	minAppendCount = 4
	// countBitCount is the width of the count in followerDelays.sums.
	countBitCount = 24
	noDelay       = math.MaxInt64 / 2
)

// appendDelayMeter measures how late each follower's node acknowledges. A node cannot measure that itself: it sees
// neither the pauses in which it was idle, nor those of its network. recordDelay is goroutine-safe, and the caller
// serializes listFollowerDelays. The zero value is ready for use.
type appendDelayMeter struct {
	// followers is sorted by node, and replaced on each change.
	followers              atomic.Pointer[[]*followerDelays]
	windowStart, periodEnd time.Duration
	report                 []*wire.FollowerDelay
}

type followerDelays struct {
	node                      id.Node
	minDelay, earlierMinDelay atomic.Int64
	// sums has the window's total microseconds in its upper bits, and its count in the lower ones.
	sums atomic.Uint64
}

// recordDelay takes the time from an APPEND until node has acknowledged it.
func (m *appendDelayMeter) recordDelay(node id.Node, delay time.Duration) {
	f := m.ensureFollower(node)
	minDelay := f.minDelay.Load()
	if int64(delay) < minDelay {
		// A lost race keeps a slightly higher minimum.
		f.minDelay.CompareAndSwap(minDelay, int64(delay))
	}
	excess := max(delay-time.Duration(min(minDelay, f.earlierMinDelay.Load())), 0)
	f.sums.Add(uint64(excess.Microseconds())<<countBitCount + 1)
}

func (m *appendDelayMeter) ensureFollower(node id.Node) *followerDelays {
	for {
		previous := m.followers.Load()
		var followers []*followerDelays
		if previous != nil {
			followers = *previous
		}
		index, isFound := slices.BinarySearchFunc(followers, node,
			func(f *followerDelays, node id.Node) int { return cmp.Compare(f.node, node) })
		if isFound {
			return followers[index]
		}
		added := &followerDelays{node: node}
		added.minDelay.Store(noDelay)
		added.earlierMinDelay.Store(noDelay)
		extended := slices.Insert(slices.Clone(followers), index, added)
		m.followers.CompareAndSwap(previous, &extended)
	}
}

// listFollowerDelays returns the immutable result of the latest window.
func (m *appendDelayMeter) listFollowerDelays(now time.Duration) []*wire.FollowerDelay {
	followers := m.followers.Load()
	if followers == nil || now-m.windowStart < minDelayWindow {
		return m.report
	}
	m.windowStart, m.report = now, nil
	for _, f := range *followers {
		sums := f.sums.Swap(0)
		if count := sums % (1 << countBitCount); count >= minAppendCount {
			delay := time.Duration(sums>>countBitCount/count) * time.Microsecond
			m.report = append(m.report, &wire.FollowerDelay{NodeId: uint64(f.node), Delay: int64(delay)})
		}
	}
	if now >= m.periodEnd {
		m.periodEnd = now + minDelayPeriod
		var active []*followerDelays
		for _, f := range *followers {
			if f.earlierMinDelay.Store(f.minDelay.Swap(noDelay)); f.earlierMinDelay.Load() != noDelay {
				active = append(active, f)
			}
		}
		m.followers.CompareAndSwap(followers, &active)
	}
	return m.report
}
