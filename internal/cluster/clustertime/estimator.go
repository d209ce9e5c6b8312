package clustertime

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// handoverDuration is the time in which a new leader takes the cluster's time from the nodes that still have it.
	handoverDuration = 10 * time.Second
	// maxUndecidedDuration is the time for which handlers wait for further nodes to confirm or refute a resumed step.
	maxUndecidedDuration = 20 * time.Second
	// maxClosingLag is the lag with which a gap closes during the handover. Afterwards only the slew corrects it.
	maxClosingLag = 20 * time.Millisecond
	// legacyMaxGap is the longest gap that a leader of release 0.3.0 closes without a step.
	legacyMaxGap = time.Minute
	// slewDivisor limits the correction of a difference below StepThreshold to 0.1% of the elapsed time.
	slewDivisor = 1000
)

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
//
// Wall clocks have no effect except through findMedian, over all registered nodes. A node that is down or cut off
// therefore counts against every change.
type Estimator struct {
	leaderID  uint64
	clock     *Clock
	stepDelay time.Duration
	startTime time.Duration
	origin    Origin
	// maxGapOffset is the highest offset that the median may give a clock with a gap at once. Any higher one is a step.
	maxGapOffset id.Time
	// legacyGapAllowance adds to maxGapOffset. See SetLegacyNodes.
	legacyGapAllowance id.Time
	// hasMeasuredGap is true once a majority has measured the gap during this term.
	hasMeasuredGap bool
	// undecidedDuration is the time for which isResumedPresentUndecided has been true.
	undecidedDuration time.Duration
	samples           map[id.Node]sample
	updateTime        time.Duration
}

// NewEstimator returns the Estimator of a leader's term. leaderID names the term and is not 0. committed is the
// manager's last committed clock, or nil.
func NewEstimator(now time.Duration, leaderID uint64, committed *Clock, origin Origin, stepDelay time.Duration) *Estimator {
	e := &Estimator{leaderID: leaderID, stepDelay: stepDelay, startTime: now, origin: origin, samples: map[id.Node]sample{}, updateTime: now}
	if committed != nil {
		e.resumeReading(now, committed.EncodeReading(now))
	}
	return e
}

func (e *Estimator) resumeReading(now time.Duration, reading *wire.ClusterTime) {
	e.clock = ResumeClock(now, reading)
	e.maxGapOffset = e.clock.offset + stepThreshold
}

// SetOrigin replaces the argument of NewEstimator.
func (e *Estimator) SetOrigin(origin Origin) { e.origin = origin }

// SetLegacyNodes tells whether a node of release 0.3.0 or earlier runs. Such a node neither measures its downtime nor
// refuses undecided items, and relies on the leader to close a gap of up to legacyMaxGap at once.
func (e *Estimator) SetLegacyNodes(hasLegacyNodes bool) {
	e.legacyGapAllowance = 0
	if hasLegacyNodes {
		e.legacyGapAllowance = ConvertDuration(legacyMaxGap - StepThreshold)
	}
}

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

// AddSample records the clocks in a node's heartbeat. A node of release 0.1.0 reports nil. The result is true for a
// node's first sample and its first bounded one, after which UpdateClock should precede the next Promote.
func (e *Estimator) AddSample(now time.Duration, node id.Node, report *wire.ClockSample) (isFirst bool) {
	if report == nil {
		return false
	}
	wallTime := id.Time(report.WallTime)
	added := sample{interval: interval{lower: wallTime - ConvertDuration(now), upper: unbounded}, receiveTime: now}
	isBounded := report.LeaderClock.GetLeaderId() == e.leaderID
	if isBounded {
		added.upper = max(added.lower, wallTime-id.Time(report.LeaderClock.MonotonicTime))
	}
	if reading := report.ClusterTime; reading != nil {
		e.adoptReading(now, reading, isBounded)
		added.isRunning = !reading.HasGap && reading.Revision == e.clock.revision
	}
	previous, isKnown := e.samples[node]
	e.samples[node] = added
	return !isKnown || isBounded && previous.upper == unbounded
}

// AddReading takes the cluster's time, which may be nil, from a node whose wall clock does not count yet.
func (e *Estimator) AddReading(now time.Duration, reading *wire.ClusterTime) {
	if reading != nil && (e.clock == nil || e.clock.gap != GapClosed) {
		e.adoptReading(now, reading, false)
	}
}

// adoptReading continues from the clock of a node that has outlived the previous leader, or has stored a later time.
// Unless isFromThisTerm is true, the reading may be the delayed one of a process that ended before an outage.
func (e *Estimator) adoptReading(now time.Duration, reading *wire.ClusterTime, isFromThisTerm bool) {
	mayAdopt := e.clock == nil || e.clock.gap != GapClosed || e.isInHandover(now)
	if e.clock == nil || mayAdopt && reading.Revision > e.clock.revision {
		e.resumeReading(now, reading)
	}
	clock, reported := e.clock, decodeClock(now, reading)
	if reported.revision > clock.revision {
		// The manager's log lacks the step that the node has seen.
		clock.revision = reported.revision + 1
	}
	if !mayAdopt || reported.revision != clock.revision {
		return
	}
	clock.stepTotal = max(clock.stepTotal, reported.stepTotal)
	if downtime := reported.offset - clock.offset; downtime > 0 {
		// The node has subtracted the maximum drift from the downtime, and its clock may have been slow by as much.
		e.maxGapOffset = max(e.maxGapOffset, reported.offset+stepThreshold+2*downtime/driftDivisor)
		clock.raiseOffset(reported.offset)
	}
	if reported.gap == GapUnbounded && e.isResumedPresentAbove(reported.offset+reported.pendingStep) {
		// A lower bound does not refute the time that handlers have seen.
		return
	}
	if isFromThisTerm && reported.gap < clock.gap {
		if reported.gap != GapClosed {
			e.limitResumedStep(reported.offset + reported.pendingStep)
		} else if clock.gap == GapUnknown && clock.pendingStep > 0 && !clock.isStepBeforeGap {
			// The node's clock covers the outage that the resumed step stands for.
			clock.pendingStep, clock.pendingDuration = 0, 0
		}
		clock.gap, clock.unconfirmedGap = reported.gap, max(clock.unconfirmedGap, reported.unconfirmedGap)
		clock.raisePendingStep(reported)
	}
}

// limitResumedStep runs before a pending step from an earlier term becomes the present time. The step keeps its duration
// only if this term's evidence, supportedOffset, agrees with it.
func (e *Estimator) limitResumedStep(supportedOffset id.Time) {
	clock := e.clock
	if clock.gap == GapUnknown && clock.isStepBeforeGap {
		// applyStep takes every step that closes a gap for an outage.
		clock.stepTotal += max(clock.pendingStep, 0)
	}
	switch supported := supportedOffset - clock.offset; {
	case clock.gap != GapUnknown || clock.pendingStep <= max(supported, 0):
	case clock.pendingStep <= supported+stepThreshold:
		clock.pendingStep = max(supported, 0)
	default:
		clock.pendingStep, clock.pendingDuration = 0, 0
	}
}

// isResumedPresentAbove reports whether handlers of an earlier term may have seen a pending step whose target exceeds
// offset by more than StepThreshold.
func (e *Estimator) isResumedPresentAbove(offset id.Time) bool {
	clock := e.clock
	return clock.gap == GapUnknown && !clock.isStepBeforeGap && clock.pendingStep > 0 &&
		clock.offset+clock.pendingStep > offset+stepThreshold
}

// isResumedPresentUndecided reports whether median neither confirms nor refutes the time that handlers have seen.
func (e *Estimator) isResumedPresentUndecided(median interval) bool {
	return !median.isNarrow() && e.isResumedPresentAbove(median.lower) && !e.isResumedPresentAbove(median.upper)
}

// hasUsableUpperBound reports whether median bounds a gap. One wrong clock can set median.upper, so the other nodes get
// the handover to report, and the width is limited.
func (e *Estimator) hasUsableUpperBound(now time.Duration, median interval) bool {
	return !e.isInHandover(now) && median.upper-median.lower <= ConvertDuration(MaxReadingAge)
}

func (e *Estimator) isInHandover(now time.Duration) bool { return now < e.startTime+handoverDuration }

// UpdateClock compares the cluster's time with the wall clocks of nodes, which are all registered nodes. A new cluster
// without tables has no timer, and follows a step at once.
func (e *Estimator) UpdateClock(now time.Duration, nodes []id.Node, hasTables bool) {
	elapsed := min(now-e.updateTime, sampleLifetime)
	e.updateTime = now
	samples := e.listRecentSamples(now, nodes)
	median, found := findMedian(samples, len(nodes))
	switch {
	case !found, e.clock == nil && !e.mayStartFromWallClocks(now, hasTables):
		return
	case e.clock == nil:
		e.startClock(now, median)
	case !hasTables && e.origin == OriginWallClocks && !(interval{median.lower, median.lower}).isNear(e.clock.offset) &&
		!isSupportedByMajority(e.clock.offset, samples, len(nodes)):
		// The first table can precede the upper bounds of the nodes that have just registered.
		e.clock.revision++
		e.restartAtMedian(median)
	case e.clock.gap != GapClosed && slices.ContainsFunc(samples, func(s sample) bool { return s.isRunning }):
		// The next heartbeat of that node closes the gap, unless its process has ended.
		return
	case e.isResumedPresentUndecided(median) && !e.hasUsableUpperBound(now, median) && e.undecidedDuration < maxUndecidedDuration:
		// Dropping the step could take the handlers' time back, and keeping it could undo a correction, so handlers wait.
		e.undecidedDuration += elapsed
		return
	}
	if e.clock.gap != GapClosed {
		e.narrowGap(now, median, samples)
	}
	e.followMedian(now, elapsed, median)
	e.hasMeasuredGap = e.clock.gap == GapMeasured && (e.hasMeasuredGap || median.isNarrow())
	e.updateUnconfirmedGap(now, median)
}

func (e *Estimator) updateUnconfirmedGap(now time.Duration, median interval) {
	switch lead := e.clock.offset + e.clock.GetUnacceptedGap() - median.lower; {
	case lead <= stepThreshold:
		e.clock.unconfirmedGap = 0
	case !e.isInHandover(now):
		// Until all nodes have reported to a new leader, one wrong clock can set median.lower.
		e.clock.unconfirmedGap = lead
	}
}

// mayStartFromWallClocks keeps a few empty nodes from setting the time of a rebuilt manager before the others answer.
func (e *Estimator) mayStartFromWallClocks(now time.Duration, hasTables bool) bool {
	switch e.origin {
	case OriginNodesOrWallClocks:
		return hasTables && !e.isInHandover(now)
	case OriginNodes:
		return now >= e.startTime+e.stepDelay
	default:
		return true
	}
}

// startClock sets a time that nothing precedes. After a rebuild, items exist, and all of that time is an outage to them.
func (e *Estimator) startClock(now time.Duration, median interval) {
	e.clock = &Clock{}
	e.restartAtMedian(median)
	if e.origin == OriginNodes {
		e.clock.addUnsettledStep(now, e.clock.GetTime(now))
		e.clock.hasUnsettledOutage = true
	}
}

// restartAtMedian leaves a gap for the delay of the samples.
func (e *Estimator) restartAtMedian(median interval) {
	e.clock.offset, e.clock.gap = median.lower, GapUnbounded
	e.clock.pendingStep, e.clock.pendingDuration = 0, 0
	e.maxGapOffset = min(median.upper, median.lower+ConvertDuration(sampleLifetime)) + stepThreshold
}

// narrowGap records what median tells about the gap. Wall clocks that are behind the stored time do not bound it.
func (e *Estimator) narrowGap(now time.Duration, median interval, samples []sample) {
	clock := e.clock
	if e.isResumedPresentUndecided(median) {
		// The step remains the present time, as it would under a leader that had kept running.
		clock.gap = GapUnbounded
	}
	if median.lower <= e.maxGapOffset+e.legacyGapAllowance {
		clock.raiseOffset(median.lower)
	}
	e.limitResumedStep(median.lower)
	clock.isGapDisputed, clock.maxGap = false, 0
	switch {
	case !median.isNarrow() || median.upper < clock.offset-stepThreshold:
		clock.gap = min(clock.gap, GapUnbounded)
		presentOffset := max(clock.offset, median.lower)
		clock.isGapDisputed = median.lower < clock.offset-ConvertDuration(sampleLifetime) ||
			slices.ContainsFunc(samples, func(s sample) bool { return !s.isNear(presentOffset) })
		if e.hasUsableUpperBound(now, median) {
			clock.maxGap = max(median.upper-clock.offset, 0)
		}
	case !median.isNear(clock.offset), e.isInHandover(now) && median.upper-clock.offset > ConvertDuration(maxClosingLag):
		clock.gap = GapMeasured
		e.maxGapOffset = min(e.maxGapOffset, clock.offset+stepThreshold)
	default:
		clock.gap = GapClosed
	}
}

func (e *Estimator) followMedian(now, elapsed time.Duration, median interval) {
	clock := e.clock
	difference := clampOffset(clock.offset, median.lower, median.upper) - clock.offset
	pendingOffset := clock.offset + clock.pendingStep
	isConfirmed := median.isNarrow() && median.isNear(clock.offset)
	switch {
	case clock.pendingStep != 0 && median.isNear(pendingOffset) && !isConfirmed:
		clock.pendingStep = clampOffset(pendingOffset, median.lower, median.upper) - clock.offset
		if !median.isNarrow() {
			return
		}
		if clock.pendingDuration += elapsed; clock.pendingDuration >= e.stepDelay {
			e.applyStep(now, clock.pendingStep)
		}
	case median.isNear(clock.offset):
		clock.pendingStep, clock.pendingDuration = 0, 0
		limit := ConvertDuration(elapsed / slewDivisor)
		clock.offset += clampOffset(difference, -limit, limit)
		if isConfirmed && clock.GetTime(now) >= clock.settleTime {
			e.SettleSteps()
		}
	default:
		if clock.gap == GapMeasured && (e.hasMeasuredGap || clock.pendingDuration > 0) {
			// The clocks have moved since they measured the outage, and timers have been set by that measurement.
			clock.stepTotal += max(difference-max(clock.pendingStep, 0), 0)
		}
		clock.pendingStep, clock.pendingDuration = difference, 0
	}
}

func (e *Estimator) applyStep(now time.Duration, step id.Time) {
	clock := e.clock
	if clock.gap == GapClosed {
		clock.stepTotal += max(step, 0)
	} else if step > 0 {
		clock.hasUnsettledOutage = true
	}
	clock.offset += step
	clock.revision++
	clock.gap, clock.pendingStep, clock.pendingDuration = GapClosed, 0, 0
	clock.isGapDisputed = false
	clock.addUnsettledStep(now, step)
}

// AcceptStep moves the cluster's time to the median at once, and returns the change. It fails unless a majority of
// nodes have a recent sample, and those bound the median to StepThreshold. A delayed sample would confirm a wrong time.
func (e *Estimator) AcceptStep(now time.Duration, nodes []id.Node) (step id.Time, succeeded bool) {
	median, found := findMedian(e.listRecentSamples(now, nodes), len(nodes))
	if !found || !median.isNarrow() {
		return 0, false
	}
	if e.clock == nil {
		e.startClock(now, median)
	}
	target := e.clock.offset
	if e.clock.gap == GapClosed && e.clock.pendingStep == 0 && median.isNear(target) {
		// A new revision would keep the next leader from continuing the clocks of the nodes that have not received it.
		return 0, true
	}
	if median.isNear(target + e.clock.pendingStep) {
		target += e.clock.pendingStep
	}
	step = clampOffset(target, median.lower, median.upper) - e.clock.offset
	e.applyStep(now, step)
	return step, true
}

// GetPendingStep returns the median minus the cluster's time while a step waits for the step delay, and otherwise 0.
// It omits a step from an earlier term until the nodes have reported.
func (e *Estimator) GetPendingStep() id.Time {
	if e.clock == nil || e.clock.gap == GapUnknown {
		return 0
	}
	return e.clock.pendingStep
}

// GetRemainingDelay returns the time for which the pending step, which must exist, has yet to persist.
func (e *Estimator) GetRemainingDelay() time.Duration {
	return max(e.stepDelay-e.clock.pendingDuration, 0)
}

// HasUnmeasuredGap reports whether the time still has no upper bound although the handover has ended.
func (e *Estimator) HasUnmeasuredGap(now time.Duration) bool {
	return e.clock != nil && e.clock.gap > GapMeasured && e.clock.getMaxGap() == 0 && !e.isInHandover(now)
}

// HasWrongClock reports whether the latest sample of node differs from the cluster's time by more than StepThreshold.
func (e *Estimator) HasWrongClock(node id.Node) bool {
	latest, exists := e.samples[node]
	return exists && e.clock != nil && e.clock.gap <= GapMeasured && !latest.isNear(e.clock.offset)
}
