package weight

import (
	"slices"
	"time"
)

// Whatever delays a node's acknowledgements delays the calls to its primaries too. journal/late-acknowledgements.md has the
// measurements behind the constants.
const (
	// A delay is tolerated up to minDelay, and up to delayFactor times that of the median peer with primaries.
	minDelay, delayFactor = 8 * time.Millisecond, 2
	// A reduced weight rises only while the delay is below calmDelayShare of the tolerated one.
	calmDelayShare = 0.6
	// Each second adds the relative excess over the tolerated delay to lateDuration, or subtracts the relative margin. At
	// lateLimit the weight falls to 0. maxExcess keeps a single pause, which shows in up to two reports, below that.
	lateLimit, maxExcess = 20 * time.Second, 9
	// From suspectedLateDuration on, a node gets no further primary, and its weight does not rise.
	suspectedLateDuration = lateLimit / 4
	// delayMemory is the time constant of the mean delay.
	delayMemory = 10 * time.Second
)

// lateness accumulates the late acknowledgements of a node.
type lateness struct {
	// lateDuration is between 0 and lateLimit.
	lateDuration, meanDelay time.Duration
}

// GetMeanDelay returns the moving average of Signals.Delay.
func (l lateness) GetMeanDelay() time.Duration { return l.meanDelay }

func (l *lateness) updateLateness(elapsed, delay, toleratedDelay time.Duration) {
	l.meanDelay += time.Duration(float64(delay-l.meanDelay) * min(float64(elapsed)/float64(delayMemory), 1))
	excess := min(float64(delay)/float64(toleratedDelay)-1, maxExcess)
	l.lateDuration = min(max(l.lateDuration+time.Duration(excess*float64(elapsed)), 0), lateLimit)
}

// computeToleratedDelay omits the peers with the weight 0. They take no primary, and may be fast only for that reason. A
// peer's present delay covers the start of a common overload, and its mean the end. Without a peer, any delay is tolerated.
//
// The result grows with the weight that the peers have lost, because the other nodes already carry those primaries. So only
// the slowest one or two nodes of a cell are emptied, and the better of them returns first.
func computeToleratedDelay(peers []Signals) time.Duration {
	var buffer [64]time.Duration
	delays := buffer[:0]
	var lostWeight float64
	for _, p := range peers {
		lostWeight += p.LostWeight
		if p.HasDelay && p.LostWeight < 1 {
			delays = append(delays, max(p.Delay, p.MeanDelay))
		}
	}
	if len(delays) == 0 {
		return time.Hour
	}
	slices.Sort(delays)
	keptShare := 1 - lostWeight/float64(len(peers))
	return time.Duration(max(float64(minDelay), delayFactor*float64(delays[len(delays)/2])) / (keptShare * keptShare))
}

// explainLateness returns the resource to which a late node's own signals point. If they show nothing, the delay is outside
// its process.
func explainLateness(own Signals, peers []Signals) Reason {
	switch {
	case exceedsRetransmissions(own, peers, minRetransmissionShare, 1):
		return Network
	case own.QueueDelay >= minQueueDelay && exceedsMost(peers, func(p Signals) (bool, bool) {
		return p.HasLoad, own.QueueDelay >= queueFactor*p.QueueDelay
	}):
		return CPU
	case exceedsSyncs(own, peers, minSyncDuration, 1):
		return Disk
	default:
		return Network
	}
}
