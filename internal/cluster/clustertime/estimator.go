package clustertime

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// StepDelay and MaxOutage are the defaults of Config.
	StepDelay = 10 * time.Minute
	MaxOutage = 24 * time.Hour
	// SettleDelay is the time after which expiry, which deletes data, follows an accepted step or an outage.
	SettleDelay = time.Hour
	// slewDivisor limits the correction of a difference below StepThreshold to 0.1% of the elapsed time.
	slewDivisor = 1000
	// commitInterval bounds the age of the committed time, against which an outage is measured.
	commitInterval = 10 * time.Second
)

// Config holds the parameters of an Estimator.
type Config struct {
	// StepDelay is the time for which a step or an implausible outage must persist. After a reboot, a wall clock that
	// is not synchronized votes from that uptime on.
	StepDelay time.Duration
	// MaxOutage is the longest plausible outage.
	MaxOutage time.Duration
	// Boot describes the leader's machine.
	Boot Boot
	// GetClusterVersion returns the present cluster version.
	GetClusterVersion func() id.ClusterVersion
}

// Estimator is the time of one manager leader. Clocks have no effect except through findMedian, over all registered
// nodes, so a node that is down or cut off counts against every change.
type Estimator struct {
	config   Config
	suspends suspendDetector
	// leaderID names the term and its uninterrupted monotonic clock, since startTime.
	leaderID              uint64
	startTime, updateTime time.Duration
	samples               map[id.Node]sample
	steps                 stepState
	// If hasTime is true, bounds contains the steady time. Otherwise its lower end is the stored time, if there is one.
	bounds                 interval
	hasTime, hasStoredTime bool
	// isStoredTimeCurrent is true if this machine has committed the stored time, and has kept running.
	isStoredTimeCurrent bool
	// isRebuilt is true if the manager has lost the committed time, which only the nodes can tell.
	isRebuilt bool
	candidate candidate
	// inherited is the time that an earlier leader has committed, or nil. Its candidate counts until hasOwnCandidate is true.
	inherited       *wire.ClusterTime
	hasOwnCandidate bool
	// proposed is the latest result of TakeProposal, at proposalTime.
	proposed     *wire.ClusterTime
	proposalTime time.Duration
	// hasProposedTime is false if proposed only repeats the stored time.
	hasProposedTime bool
}

// NewEstimator returns the Estimator of a leader's term. leaderID is random and odd. committed may be nil.
func NewEstimator(now time.Duration, config Config, leaderID uint64, committed *wire.ClusterTime, isRebuilt bool) *Estimator {
	e := &Estimator{config: config, leaderID: leaderID, isRebuilt: isRebuilt && committed == nil, updateTime: now}
	e.dropTime(now)
	if committed != nil {
		e.bounds.lower, e.steps, _, e.isStoredTimeCurrent = e.suspends.resumeTime(now, committed)
		e.hasStoredTime, e.inherited = true, committed
	}
	return e
}

// dropTime starts over, because the leader's monotonic clock has omitted some time.
func (e *Estimator) dropTime(now time.Duration) {
	e.suspends, e.samples, e.candidate = makeSuspendDetector(e.config.Boot), map[id.Node]sample{}, candidate{}
	e.leaderID += 2
	e.startTime, e.hasTime, e.isStoredTimeCurrent = now, false, false
}

func (e *Estimator) checkSuspend(now time.Duration) {
	if e.suspends.hasSuspended() {
		e.dropTime(now)
	}
}

// AddSample records the clocks in an admitted heartbeat.
func (e *Estimator) AddSample(now time.Duration, node id.Node, report *wire.ClockSample) {
	if report == nil {
		return
	}
	e.checkSuspend(now)
	added := sample{report: report, receiveTime: now, maxDelay: unbounded}
	if sendTime, found := e.GetEarliestSendTime(report); found && sendTime > now+StepThreshold {
		// The node has counted a pause of this machine that the kernel has not reported.
		e.dropTime(now)
	} else if found {
		added.maxDelay = ConvertDuration(max(now-sendTime, 0))
	}
	e.samples[node] = added
	e.AddStoredTime(now, report.ClusterTime)
}

// GetEarliestSendTime returns a lower bound of the leader's monotonic time at which report was made. found is false if
// the node had no response from this leader by then.
func (e *Estimator) GetEarliestSendTime(report *wire.ClockSample) (sendTime time.Duration, found bool) {
	leaderClock := report.GetLeaderClock()
	return time.Duration(leaderClock.GetMonotonicTime()) * time.Microsecond, leaderClock.GetLeaderId() == e.leaderID
}

// AddStoredTime takes from a node's time, which may be nil, what the manager's log has lost.
func (e *Estimator) AddStoredTime(now time.Duration, reported *wire.ClusterTime) {
	if reported == nil {
		return
	}
	offset, steps, _ := decodeTime(now, reported)
	own, missedStep := e.steps.revision, max(steps.total-e.steps.total, 0)
	isLater, hasMissedStep := steps.revision > own, missedStep > 0 && steps.revision.getStepCount() >= own.getStepCount()
	switch {
	case !e.hasStoredTime || isLater && !e.hasTime:
		e.bounds.lower, e.steps, e.hasStoredTime, e.isStoredTimeCurrent = offset, steps, true, false
	case steps.revision.getTimeline() != own.getTimeline() && (isLater || hasMissedStep):
		// The date stays, and the higher sum shortens the delays of neither timeline.
		e.bounds, e.steps.total = e.bounds.addOffset(-missedStep), e.steps.total+missedStep
		e.steps.revision = own.makeNextTimeline(steps.revision, e.leaderID)
	case isLater:
		// The steady time is right, and the missed step is pending again.
		e.steps.revision = steps.revision + 1
	case e.isRebuilt && steps.revision == own:
		e.bounds.lower = max(e.bounds.lower, offset)
	}
	if !e.hasTime && steps.revision == e.steps.revision && steps.unsettledOutage > 0 && steps.settleTime > e.steps.settleTime {
		// An outage changes no revision. A restored log can lack it, and so can the first node of a rebuild.
		e.steps.unsettledOutage, e.steps.settleTime = steps.unsettledOutage, steps.settleTime
	}
}

// UpdateTime compares the time with the clocks of nodes, which are all registered nodes. A cluster without tables has
// nothing to protect, and follows the wall clocks at once.
func (e *Estimator) UpdateTime(now time.Duration, nodes []id.Node, hasTables bool) {
	e.checkSuspend(now)
	elapsed := min(now-e.updateTime, sampleLifetime)
	e.updateTime = now
	votes := e.collectVotes(now, nodes)
	trusted, hasTrusted := findMedian(votes.trustedVotes, len(nodes))
	median, found := votes.findUntrustedMedian(len(nodes))
	switch {
	case e.hasTime:
		if hasTrusted {
			// Later samples with shorter delays narrow the bounds, and never move the time out of them.
			e.bounds = interval{e.bounds.clampOffset(trusted.lower), e.bounds.clampOffset(trusted.upper)}
		}
		e.followWallClocks(now, elapsed, votes, len(nodes), hasTables)
		return
	case hasTrusted && (len(votes.runningOffsets) >= quorum.CountMajority(len(nodes)) || e.isOutagePlausible(trusted, votes)):
		e.startClock(now, trusted, votes)
	case found && (!hasTables || !e.hasStoredTime && !e.isRebuilt):
		e.startClock(now, median, votes)
	case found && e.confirmCandidate(now, elapsed, median) >= e.config.StepDelay:
		e.acceptOutage(now, median, votes)
	default:
		return
	}
	e.followWallClocks(now, 0, e.collectVotes(now, nodes), len(nodes), hasTables)
}

func (e *Estimator) isOutagePlausible(median interval, votes ballot) bool {
	if len(votes.runningOffsets) > 0 {
		// A running clock has measured the outage of the other nodes.
		return slices.ContainsFunc(votes.runningOffsets, median.isNear)
	}
	outage := median.clampOffset(e.bounds.lower) - e.bounds.lower
	return !e.hasStoredTime || -stepThreshold <= outage && outage <= ConvertDuration(e.config.MaxOutage)
}

func (e *Estimator) startClock(now time.Duration, median interval, votes ballot) {
	if e.isRebuilt && len(votes.runningOffsets) == 0 {
		e.steps.revision = e.steps.revision.makeNextTimeline(0, e.leaderID)
	}
	outage := median.lower - e.bounds.lower
	e.bounds, e.candidate = median, candidate{}
	// Wall clocks that are ahead equal an outage, whatever the kernels report.
	if e.hasStoredTime && len(votes.runningOffsets) == 0 && outage > stepThreshold && e.config.GetClusterVersion() >= id.ClusterVersion6 {
		e.steps.unsettledOutage += outage
		e.steps.settleTime = e.getDate(now) + ConvertDuration(SettleDelay)
	}
	if latest := e.getDate(now) + ConvertDuration(SettleDelay); e.steps.settleTime > latest+stepThreshold {
		// A running clock has refuted an outage, so the time has gone back.
		e.steps.settleTime = latest
	}
	e.hasTime, e.hasStoredTime, e.isRebuilt = true, true, false
}

// acceptOutage starts the time at median. The steady time never goes back, and a running clock has missed no outage.
// So a median before the stored time is a step, and so is one that differs from the running clocks.
func (e *Estimator) acceptOutage(now time.Duration, median interval, votes ballot) {
	isStep := e.hasStoredTime && median.upper < e.bounds.lower-stepThreshold
	if len(votes.runningOffsets) > 0 {
		e.bounds.lower = slices.Min(votes.runningOffsets)
		isStep = !median.isNear(e.bounds.lower)
	}
	var step id.Time
	if isStep {
		step = median.lower - e.bounds.lower
		e.applyStep(now, step)
	}
	e.startClock(now, median.addOffset(-step), votes)
}

func (e *Estimator) followWallClocks(now, elapsed time.Duration, votes ballot, nodeCount int, hasTables bool) {
	median, found := findMedian(votes.wallVotes, nodeCount)
	difference := median.clampOffset(e.bounds.lower) - e.bounds.lower
	switch {
	case !found:
	case median.isNear(e.bounds.lower):
		e.steps.pending, e.candidate, e.hasOwnCandidate = 0, candidate{}, true
		limit := ConvertDuration(elapsed / slewDivisor)
		e.bounds = e.bounds.addOffset(interval{-limit, limit}.clampOffset(difference))
		if e.getDate(now) >= e.steps.settleTime {
			e.SettleSteps()
		}
	case !hasTables:
		e.moveDate(difference)
	case e.confirmCandidate(now, elapsed, median) >= e.config.StepDelay:
		e.applyStep(now, difference)
	default:
		e.steps.pending = difference
	}
}

func (e *Estimator) getDate(now time.Duration) id.Time {
	return ConvertDuration(now) + e.bounds.lower + e.steps.total
}

func (e *Estimator) moveDate(step id.Time) {
	e.steps.revision++
	e.steps.total += step
	e.steps.pending, e.candidate, e.hasOwnCandidate = 0, candidate{}, true
}

// applyStep is moveDate for a step that expiry follows later. A correction cancels the unsettled step that it reverses.
func (e *Estimator) applyStep(now time.Duration, step id.Time) {
	e.moveDate(step)
	e.steps.unsettled += step
	e.steps.settleTime = e.getDate(now) + ConvertDuration(SettleDelay)
}

// SettleSteps makes expiry follow the date. Only the leader does that, so no node does while it is cut off from a correction.
func (e *Estimator) SettleSteps() {
	e.steps.unsettled, e.steps.unsettledOutage, e.steps.settleTime = 0, 0, 0
}

// AcceptTime moves the date to the median of the wall clocks at once, and returns the change. It fails unless a majority
// of nodes bounds that median to StepThreshold. UpdateTime must precede it, or a step of running clocks counts as an outage.
func (e *Estimator) AcceptTime(now time.Duration, nodes []id.Node) (change id.Time, succeeded bool) {
	previous := e.getDate(now)
	votes := e.collectVotes(now, nodes)
	median, found := findMedian(votes.wallVotes, len(nodes))
	switch {
	case !found:
		return 0, false
	case !e.hasStoredTime:
		e.acceptOutage(now, median, votes)
		return 0, true
	case !e.hasTime:
		e.acceptOutage(now, median, votes)
	case !median.isNear(e.bounds.lower):
		e.applyStep(now, median.clampOffset(e.bounds.lower)-e.bounds.lower)
	}
	return e.getDate(now) - previous, true
}
