package clustertime

import (
	"math"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// sampleLifetime keeps clocks that were wrong at different times from forming a majority.
	sampleLifetime = 5 * time.Second
	// handoverDuration is the time in which a new leader takes the cluster's time from the nodes that still have it.
	handoverDuration = 10 * time.Second
	// slewDivisor limits the correction of a difference below StepThreshold to 0.1% of the elapsed time.
	slewDivisor = 1000
	// unbounded is the upper bound of a sample that has none. Sums of offsets do not overflow it.
	unbounded = id.Time(math.MaxInt64 / 4)
)

// interval bounds a wall clock minus the leader's monotonic clock. Message delays widen it and never shift it.
type interval struct{ lower, upper id.Time }

// isNear reports whether offset is within StepThreshold of the interval.
func (i interval) isNear(offset id.Time) bool {
	threshold := ConvertDuration(StepThreshold)
	return i.lower-threshold <= offset && offset <= i.upper+threshold
}

type sample struct {
	interval
	receiveTime time.Duration
}

// pendingStep is a disagreement between the median and the cluster's time.
type pendingStep struct {
	offset    id.Time
	startTime time.Duration
}

// Origin tells where a manager that has committed no time can get one.
type Origin int

// The origins.
const (
	// OriginWallClocks applies to a new cluster, and to the first leader after an upgrade from release 0.1.0.
	OriginWallClocks Origin = iota
	// OriginNodesOrWallClocks applies after a rebuild at cluster version 1, where no node may have stored a time.
	OriginNodesOrWallClocks
	// OriginNodes applies after any other rebuild. Every node that holds a replica has stored a time.
	OriginNodes
)

// Estimator is the manager leader's clock. It follows the median of the nodes' wall clocks slowly, and follows a step
// of that median only after the step has persisted for the step delay.
type Estimator struct {
	leaderID  uint64
	clock     *Clock
	stepDelay time.Duration
	startTime time.Duration
	origin    Origin
	// resumedOffset is the highest offset that a stored or running clock supports. A gap is measured from it.
	resumedOffset id.Time
	// firstMedian is the median from which this Estimator has started the cluster's time, or nil.
	firstMedian *sample
	// From runningSince until runningUntil, reports of running clocks keep the wall clocks from filling the gap.
	runningSince, runningUntil time.Duration
	samples                    map[id.Node]sample
	pending                    *pendingStep
	updateTime                 time.Duration
	// confirmation.go describes nodeCount and isConfirmed.
	nodeCount   int
	isConfirmed bool
}

// NewEstimator returns the Estimator of a leader's term. leaderID names the term and is not 0. committed is the
// manager's last committed clock, or nil.
func NewEstimator(now time.Duration, leaderID uint64, committed *Clock, origin Origin, stepDelay time.Duration) *Estimator {
	e := &Estimator{leaderID: leaderID, stepDelay: stepDelay, startTime: now, origin: origin, samples: map[id.Node]sample{}, updateTime: now}
	if committed != nil {
		e.clock = ResumeClock(now, committed.EncodeReading(now))
		e.resumedOffset = e.clock.offset
	}
	return e
}

// SetOrigin replaces the argument of NewEstimator.
func (e *Estimator) SetOrigin(origin Origin) { e.origin = origin }

// EncodeReading returns the cluster's time, or nil if it is unknown.
func (e *Estimator) EncodeReading(now time.Duration) *wire.ClusterTime {
	return e.clock.EncodeReading(now)
}

// DescribeTime adds the cluster's time to the response to the heartbeat that carried report.
func (e *Estimator) DescribeTime(now time.Duration, report *wire.ClockSample, response *wire.HeartbeatResponse) {
	response.HeartbeatTime = report.GetMonotonicTime()
	response.ClusterTime = e.clock.EncodeReading(now)
	response.LeaderClock = &wire.LeaderClock{LeaderId: e.leaderID, MonotonicTime: int64(ConvertDuration(now))}
}

// AddSample records the clocks in a node's heartbeat. A node of release 0.1.0 reports nil.
func (e *Estimator) AddSample(now time.Duration, node id.Node, report *wire.ClockSample) {
	if report == nil {
		return
	}
	wallTime := id.Time(report.WallTime)
	added := sample{interval{lower: wallTime - ConvertDuration(now), upper: unbounded}, now}
	if report.LeaderClock.GetLeaderId() == e.leaderID {
		added.upper = max(added.lower, wallTime-id.Time(report.LeaderClock.MonotonicTime))
	}
	if report.ClusterTime != nil {
		e.adoptClock(now, decodeClock(now, report.ClusterTime))
	}
	_, isKnown := e.samples[node]
	e.samples[node] = added
	if !isKnown {
		// A Promote can precede the next UpdateClock.
		e.updatePresentTime(now)
	}
	e.raiseSuspectedLag(added.lower)
}

// AddReading takes the cluster's time, which may be nil, from a node whose wall clock does not count yet.
func (e *Estimator) AddReading(now time.Duration, reading *wire.ClusterTime) {
	if reading != nil && (e.clock == nil || e.clock.hasGap) {
		e.adoptClock(now, ResumeClock(now, reading))
	}
}

// adoptClock continues from the clock of a node that has outlived the previous leader, or has stored a later time.
func (e *Estimator) adoptClock(now time.Duration, reported *Clock) {
	switch {
	case e.clock == nil, e.clock.hasGap && reported.revision > e.clock.revision:
		e.clock = &Clock{offset: reported.offset, presentOffset: reported.presentOffset, revision: reported.revision, hasGap: true}
		e.clock.unsettledStep, e.clock.settleTime = reported.unsettledStep, reported.settleTime
		e.resumedOffset = reported.offset
	case reported.revision > e.clock.revision:
		// The step that the node has seen was never committed.
		e.clock.revision = reported.revision + 1
	case reported.revision == e.clock.revision && reported.offset > e.clock.offset && (e.clock.hasGap || now < e.startTime+handoverDuration):
		e.clock.offset = reported.offset
		e.resumedOffset = reported.offset
	}
	if e.clock.hasGap && !reported.hasGap && reported.revision == e.clock.revision {
		e.noteRunningClock(now)
	}
}

// noteRunningClock records evidence that the cluster has not been down. A single report may be the delayed one of a
// process that has ended since, so only reports that keep arriving close the gap.
func (e *Estimator) noteRunningClock(now time.Duration) {
	if now >= e.runningUntil {
		e.runningSince = now
	}
	e.runningUntil = now + sampleLifetime
	if now-e.runningSince >= sampleLifetime {
		e.clock.hasGap = false
	}
}

// findMedian returns the interval of the median wall clock of nodes, and the highest wall clock. found is false unless
// a majority of nodes have a recent sample.
func (e *Estimator) findMedian(now time.Duration, nodes []id.Node) (median interval, highest id.Time, found bool) {
	var lowers, uppers []id.Time
	for _, node := range nodes {
		if latest, exists := e.samples[node]; exists && now-latest.receiveTime <= sampleLifetime {
			lowers = append(lowers, latest.lower)
			uppers = append(uppers, latest.upper)
		}
	}
	if len(lowers) == 0 {
		return interval{}, -unbounded, false
	}
	slices.Sort(lowers)
	slices.Sort(uppers)
	highest = lowers[len(lowers)-1]
	majority := len(nodes)/2 + 1
	if len(lowers) < majority {
		return interval{}, highest, false
	}
	return interval{lower: lowers[len(lowers)-majority], upper: uppers[majority-1]}, highest, true
}

// UpdateClock compares the cluster's time with the wall clocks of nodes, which are the nodes that are not known to be
// down. A new cluster without tables has no timer, and follows a step at once.
func (e *Estimator) UpdateClock(now time.Duration, nodes []id.Node, hasTables bool) {
	elapsed := now - e.updateTime
	e.updateTime = now
	median, highest, found := e.findMedian(now, nodes)
	switch {
	case !found:
	case e.clock == nil:
		if e.mayStartFromWallClocks(now, hasTables) {
			e.startClock(now, median)
			e.firstMedian = &sample{median, now}
		}
	case e.correctsFirstMedian(now, median):
		e.firstMedian = nil
		// applyStep would prefer a pending step within median, which has not lasted for the step delay.
		e.pending = nil
		e.applyStep(median)
	case !hasTables && e.origin == OriginWallClocks && !median.isNear(e.clock.offset):
		e.applyStep(median)
	default:
		e.followMedian(now, elapsed, median)
	}
	switch {
	case e.clock == nil:
	case e.clock.hasGap || e.pending != nil && e.pending.offset > e.clock.offset:
		e.clock.suspectedLag = max(highest-e.clock.offset, e.GetPendingStep(), 0)
	case found:
		e.clock.suspectedLag = 0
	}
	e.updateConfirmation(now, len(nodes))
	e.updatePresentTime(now)
}

// correctsFirstMedian reports whether median shows that the time has started from delayed samples. That is no step of
// the wall clocks: the first median allowed the new one.
func (e *Estimator) correctsFirstMedian(now time.Duration, median interval) bool {
	first := e.firstMedian
	return first != nil && now <= first.receiveTime+sampleLifetime && median.lower > e.clock.offset+ConvertDuration(StepThreshold) &&
		median.lower <= min(first.upper, first.lower+ConvertDuration(sampleLifetime))
}

// mayStartFromWallClocks keeps a few empty nodes from setting the time of a rebuilt manager before the others answer.
func (e *Estimator) mayStartFromWallClocks(now time.Duration, hasTables bool) bool {
	switch e.origin {
	case OriginNodesOrWallClocks:
		return hasTables && now >= e.startTime+handoverDuration
	case OriginNodes:
		return now >= e.startTime+e.stepDelay
	default:
		return true
	}
}

func (e *Estimator) followMedian(now, elapsed time.Duration, median interval) {
	clock := e.clock
	if clock.hasGap && median.lower <= e.resumedOffset+ConvertDuration(MaxRestartGap) {
		if now >= e.runningUntil {
			clock.offset = max(clock.offset, median.lower)
		} else if median.lower > clock.offset+ConvertDuration(StepThreshold) {
			return
		}
		// A delayed sample hides a part of the gap, so the gap stays open until the upper bound rules that out.
		clock.hasGap = median.upper > clock.offset+ConvertDuration(StepThreshold)
	}
	target := clampOffset(clock.offset, median.lower, median.upper)
	switch {
	case e.pending != nil && median.isNear(e.pending.offset) && median.isNear(clock.offset) && median.upper-median.lower > ConvertDuration(StepThreshold):
		// The samples are too imprecise to confirm or to refute the step.
	case median.isNear(clock.offset):
		e.pending = nil
		e.settleStep(now)
		limit := ConvertDuration(min(elapsed, sampleLifetime) / slewDivisor)
		clock.offset = clampOffset(target, clock.offset-limit, clock.offset+limit)
	case e.pending == nil || !median.isNear(e.pending.offset):
		e.pending = &pendingStep{offset: target, startTime: now}
	default:
		e.pending.offset = clampOffset(e.pending.offset, median.lower, median.upper)
		if now-e.pending.startTime >= e.stepDelay {
			e.addUnsettledStep(now, e.applyStep(median))
		}
	}
}

// applyStep moves the cluster's time into median, and returns the change.
func (e *Estimator) applyStep(median interval) id.Time {
	previous := *e.clock
	target := previous.offset
	if e.pending != nil && median.isNear(e.pending.offset) {
		target = e.pending.offset
	}
	e.clock = &Clock{offset: clampOffset(target, median.lower, median.upper), revision: previous.revision + 1}
	e.clock.unsettledStep, e.clock.settleTime = previous.unsettledStep, previous.settleTime
	e.pending = nil
	e.isConfirmed = true
	return e.clock.offset - previous.offset
}

// AcceptStep moves the cluster's time to the median at once, and returns the change. It fails unless a majority of
// nodes have a recent sample, and those bound the median to StepThreshold. A delayed sample would confirm a wrong time.
func (e *Estimator) AcceptStep(now time.Duration, nodes []id.Node) (step id.Time, succeeded bool) {
	median, _, found := e.findMedian(now, nodes)
	if !found || median.upper-median.lower > ConvertDuration(StepThreshold) {
		return 0, false
	}
	if e.clock == nil {
		e.startClock(now, median)
	}
	step = e.applyStep(median)
	e.addUnsettledStep(now, step)
	return step, true
}

// GetPendingStep returns the median minus the cluster's time while a step waits for the step delay, and otherwise 0.
func (e *Estimator) GetPendingStep() id.Time {
	if e.pending == nil {
		return 0
	}
	return e.pending.offset - e.clock.offset
}

// GetAcceptTime returns the monotonic time at which the pending step, which must exist, is accepted.
func (e *Estimator) GetAcceptTime() time.Duration { return e.pending.startTime + e.stepDelay }

// HasWrongClock reports whether the latest sample of node differs from the cluster's time by more than StepThreshold.
func (e *Estimator) HasWrongClock(node id.Node) bool {
	latest, exists := e.samples[node]
	return exists && e.clock != nil && !e.clock.hasGap && !latest.isNear(e.clock.offset)
}
