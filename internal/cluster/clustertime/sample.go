package clustertime

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// sampleLifetime keeps clocks that were wrong at different times from forming a majority.
	sampleLifetime = 5 * time.Second
	// unbounded is the width of a sample that has no upper bound. Sums of offsets do not overflow it.
	unbounded = id.Time(math.MaxInt64 / 4)
)

// interval bounds a clock minus the monotonic clock of this process.
type interval struct{ lower, upper id.Time }

func (i interval) isNarrow() bool { return i.upper-i.lower <= stepThreshold }

// isNear reports whether offset is within StepThreshold of the interval. That confirms offset only if isNarrow is true.
func (i interval) isNear(offset id.Time) bool {
	return i.lower-stepThreshold <= offset && offset <= i.upper+stepThreshold
}

func (i interval) clampOffset(offset id.Time) id.Time { return min(max(offset, i.lower), i.upper) }

func (i interval) addOffset(offset id.Time) interval {
	return interval{i.lower + offset, i.upper + offset}
}

// sample is a node's latest heartbeat.
type sample struct {
	report      *wire.ClockSample
	receiveTime time.Duration
	// maxDelay bounds the time between the node's reading of its clocks and receiveTime.
	maxDelay id.Time
}

func (s sample) makeInterval(lower id.Time) interval { return interval{lower, lower + s.maxDelay} }

// getWallVote returns the steady time according to the node's wall clock.
func (s sample) getWallVote(stepTotal id.Time) interval {
	return s.makeInterval(id.Time(s.report.WallTime) - stepTotal - ConvertDuration(s.receiveTime))
}

// findRunningVote returns the steady time according to the node's running clock. A clock of another timeline than
// leaderSteps shares only the date, and only if it has missed no step.
func (s sample) findRunningVote(leaderSteps stepState) (vote interval, found bool) {
	if s.report.ClusterTime == nil {
		return interval{}, false
	}
	offset, steps, isCurrent := decodeTime(s.receiveTime, s.report.ClusterTime)
	if steps.revision.getTimeline() != leaderSteps.revision.getTimeline() {
		offset += steps.total - leaderSteps.total
		isCurrent = isCurrent && steps.revision.getStepCount() == leaderSteps.revision.getStepCount()
	}
	return s.makeInterval(offset), isCurrent
}

// isSettled reports whether NTP has corrected the node's wall clock since the boot, or has had stepDelay to do so.
// A node of release 0.4.0 reports only the age of its process.
func (s sample) isSettled(stepDelay time.Duration) bool {
	return s.report.IsSynchronized || time.Duration(cmp.Or(s.report.Uptime, s.report.MonotonicTime)) >= stepDelay
}

// findMedian returns the bounds that a majority of nodeCount nodes supports. found is false if votes are no majority,
// or leave more than StepThreshold open.
func findMedian(votes []interval, nodeCount int) (median interval, found bool) {
	majority := quorum.CountMajority(nodeCount)
	if len(votes) < majority {
		return interval{}, false
	}
	lowers, uppers := make([]id.Time, len(votes)), make([]id.Time, len(votes))
	for index, vote := range votes {
		lowers[index], uppers[index] = vote.lower, vote.upper
	}
	slices.Sort(lowers)
	slices.Sort(uppers)
	median = interval{lower: lowers[len(lowers)-majority], upper: uppers[majority-1]}
	return median, median.isNarrow()
}

// ballot holds the votes of the recent samples on the steady time.
type ballot struct {
	// wallVotes has every wall clock. allVotes has each node's running clock, or else its wall clock. trustedVotes omits
	// the wall clocks of unsettledNodes from that.
	wallVotes, allVotes, trustedVotes []interval
	// runningOffsets has the lower end of each running clock's vote that is narrow.
	runningOffsets              []id.Time
	silentNodes, unsettledNodes []id.Node
}

// findUntrustedMedian returns the median that the time follows after the step delay. A step can split the votes between
// running and wall clocks, so the wall clocks alone decide a tie.
func (b ballot) findUntrustedMedian(nodeCount int) (median interval, found bool) {
	if median, found = findMedian(b.allVotes, nodeCount); found {
		return median, true
	}
	return findMedian(b.wallVotes, nodeCount)
}

func (e *Estimator) isRecent(now time.Duration, node id.Node) bool {
	latest, exists := e.samples[node]
	return exists && now-latest.receiveTime <= sampleLifetime
}

func (e *Estimator) collectVotes(now time.Duration, nodes []id.Node) (b ballot) {
	var rebootedNodes []id.Node
	for _, node := range nodes {
		latest := e.samples[node]
		if !e.isRecent(now, node) {
			b.silentNodes = append(b.silentNodes, node)
			continue
		}
		b.wallVotes = append(b.wallVotes, latest.getWallVote(e.steps.total))
		if vote, isRunning := latest.findRunningVote(e.steps); !isRunning {
			rebootedNodes = append(rebootedNodes, node)
		} else if b.allVotes = append(b.allVotes, vote); vote.isNarrow() {
			b.runningOffsets = append(b.runningOffsets, vote.lower)
		}
	}
	b.trustedVotes = slices.Clone(b.allVotes)
	runningOffsets := slices.Clip(b.runningOffsets)
	if e.isStoredTimeCurrent {
		runningOffsets = append(runningOffsets, e.bounds.lower)
	}
	for _, node := range rebootedNodes {
		vote := e.samples[node].getWallVote(e.steps.total)
		b.allVotes = append(b.allVotes, vote)
		// A wall clock that a running clock confirms needs no NTP. Its node may only have stored no time.
		isConfirmed := slices.ContainsFunc(runningOffsets, vote.isNear) || e.confirmsOldNode(now, e.samples[node], vote)
		if e.samples[node].isSettled(e.config.StepDelay) || vote.isNarrow() && isConfirmed {
			b.trustedVotes = append(b.trustedVotes, vote)
		} else {
			b.unsettledNodes = append(b.unsettledNodes, node)
		}
	}
	return b
}

// confirmsOldNode reports whether latest is from release 0.4.0, which does not report its synchronization, and the
// leader's own settled wall clock agrees with its vote.
func (e *Estimator) confirmsOldNode(now time.Duration, latest sample, vote interval) bool {
	boot := e.config.Boot
	return latest.report.Uptime == 0 && boot.ReadWallTime != nil && boot.isWallClockSettled(e.config.StepDelay) &&
		vote.isNear(id.Time(boot.ReadWallTime().UnixMicro())-e.steps.total-ConvertDuration(now))
}
