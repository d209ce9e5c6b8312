// Package weight derives a node's primary weight from its load signals, relative to those of its peers. It is pure.
// journal/load-balancing.md has the measurements behind the constants.
package weight

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Reason is the resource that makes a node an outlier.
type Reason string

// The reasons.
const (
	None    Reason = ""
	CPU     Reason = "cpu"
	Disk    Reason = "disk"
	Network Reason = "network"
)

const (
	// A node is an outlier if a signal exceeds its minimum, and the factor times that of most peers.
	minSyncDuration, syncFactor                  = 15 * time.Millisecond, 4
	minRetransmissionShare, retransmissionFactor = 0.01, 4
	minBusyShare, busyFactor                     = 0.5, 1.5
	minQueueDelay, queueFactor                   = 500 * time.Microsecond, 3
	minPausedDelay, pausedFactor                 = 4 * time.Millisecond, 10
	// SaturatedShare is the busy share from which queues grow.
	SaturatedShare = 0.9
	// A reduced weight rises only while the signals are below these factors times those of half of the peers, or below half
	// of their minimums.
	calmBusyFactor, calmFactor = 1.1, 2
	// Below maxRetryBusyShare a node has spare time. After a relapse for lack of CPU time, a weight rises only then, however
	// busy the peers are.
	maxRetryBusyShare = 0.7
	// An outlier has a surplus at surplusFactor times the cost of most peers, unless it needs busyFactor times their time
	// for the same cost.
	surplusFactor = 1.2
	// An outlier with severeQueueDelay is about to shed requests.
	severeQueueDelay = 20 * time.Millisecond

	// VerdictDelay is the time as an outlier after which the weight falls. Time without counts twice against it.
	VerdictDelay = 8 * time.Second
	// SevereVerdictDelay applies from severeSyncDuration on. It lets the peers report first if the same load has slowed
	// their disks too.
	SevereVerdictDelay, severeSyncDuration = 300 * time.Millisecond, 150 * time.Millisecond
	// stallMemory is the time after the end of a peer's severe stall in which VerdictDelay applies instead. Where stalls pass
	// from host to host, every node would otherwise get a verdict in its turn.
	stallMemory = time.Minute
	// stepInterval is the further time as an outlier before the next reduction. Two rises are twice as far apart.
	stepInterval = 4 * time.Second
	// RecoveryDelay is the calm time before a weight rises. It quadruples, up to maxRelapseCount times, if the weight falls
	// again within relapseMemory of a rise. Stolen time moves between machines, and would leave ever fewer of them with all
	// primaries. So a node that needs slowdownFactor times as long for its work as at the rise relapses only within
	// slowdownMemory, in which a CPU quota that the rise has exceeded looks the same. So does a node whose slow syncs or late
	// acknowledgements may be pauses of its host.
	RecoveryDelay                 = 30 * time.Second
	maxRelapseCount               = 3
	relapseMemory, slowdownMemory = 20 * time.Minute, 30 * time.Second
	slowdownFactor                = 1.25

	// SharedLossDelay is the time after a loss of packets on most peers in which a node's loss is no evidence. After an
	// overload of the links, one node's average is the last to decay, and moving its primaries would congest them again.
	SharedLossDelay = time.Minute

	// ReplicaDelay is the time as a CPU outlier without primaries, or the calm time, that changes the share of replicas.
	ReplicaDelay = 3 * time.Minute

	// A reduction beyond levelCount lowers the share of replicas, which stays positive.
	levelCount, maxReduction = 4, 2*4 - 1
)

// Signals are those of a node's latest heartbeat. A node of release 0.4.0 has only the sync durations.
type Signals struct {
	// SyncDuration is 0 if the node has not synced recently. PreviousSyncDuration is that of the heartbeat before.
	SyncDuration, PreviousSyncDuration time.Duration
	// These are the results of the node's Weight after its latest update.
	HasEndedStall bool
	// LostWeight is 1 minus the weight.
	LostWeight float64
	MeanDelay  time.Duration
	// Delay is the lower median of the peers' wire.FollowerDelay for the node. HasDelay is true if any reports one.
	Delay    time.Duration
	HasDelay bool
	// HasLoad is true if the remaining fields are known. They are as in wire.LoadReport.
	HasLoad                              bool
	QueueDelay                           time.Duration
	BusyShare, RetransmissionShare, Cost float64
}

// getSyncDuration takes the longer one, because each is a minimum, and a slow disk has some fast syncs too.
func (s Signals) getSyncDuration() time.Duration { return max(s.SyncDuration, s.PreviousSyncDuration) }

// Weight is a node's share of primaries relative to that of a healthy peer. The zero value is the full weight.
type Weight struct {
	// Reason is None at the full weight.
	Reason Reason
	// HasSurplus is true if the node has lacked CPU time because of its requests, and not because it is slow.
	HasSurplus bool

	lateness
	// reduction is in units of 1/levelCount.
	reduction, relapseCount int
	// evidence and calmDuration are the recent times as an outlier and close to the peers. severeDuration is uninterrupted.
	evidence, severeDuration, calmDuration time.Duration
	// ioEvidence is the recent time as an outlier for the reason Disk or Network. A lack of CPU time proves neither.
	ioEvidence time.Duration
	// overloadDuration is the time for which the node has lacked CPU time at the weight 0, with its present replicas.
	overloadDuration time.Duration
	// riseTime is that of the latest rise since the weight last fell, or 0.
	riseTime time.Duration
	// riseBusyShare and riseCost are the node's signals at riseTime.
	riseBusyShare, riseCost float64
	// retryEnd is relapseMemory after the latest rise of a weight that a lack of CPU time had reduced.
	retryEnd time.Duration
	// sharedLossEnd is SharedLossDelay after most peers have last lost packets.
	sharedLossEnd time.Duration
	// stallMemoryEnd is stallMemory after the node has last been in a severe stall.
	stallMemoryEnd time.Duration
}

// DecodeWeight continues the weight of an earlier leader. stored may be nil.
func DecodeWeight(stored *wire.PrimaryWeight) Weight {
	return Weight{
		Reason: Reason(stored.GetReason()), HasSurplus: stored.GetHasSurplus(),
		reduction: int(min(stored.GetReduction(), maxReduction)), relapseCount: int(min(stored.GetRelapseCount(), maxRelapseCount)),
	}
}

// EncodeChange returns the argument for DecodeWeight, or nil if that equals stored.
func (w Weight) EncodeChange(stored *wire.PrimaryWeight) *wire.PrimaryWeight {
	if DecodeWeight(stored) == (Weight{Reason: w.Reason, HasSurplus: w.HasSurplus, reduction: w.reduction, relapseCount: w.relapseCount}) {
		return nil
	}
	return &wire.PrimaryWeight{
		Reason: string(w.Reason), HasSurplus: w.HasSurplus, Reduction: uint32(w.reduction), RelapseCount: uint32(w.relapseCount),
	}
}

// GetValue returns 1, 0.75, 0.5, 0.25 or 0.
func (w Weight) GetValue() float64 { return max(1-float64(w.reduction)/levelCount, 0) }

// GetReplicaShare returns the factor of the node's replicas: 1, or at the weight 0 also 0.75, 0.5 or 0.25.
func (w Weight) GetReplicaShare() float64 { return min(2-float64(w.reduction)/levelCount, 1) }

// IsZero reports whether the node should have no primary.
func (w Weight) IsZero() bool { return w.reduction >= levelCount }

// IncludesIndex is true for the share of all indexes that GetValue returns.
func (w Weight) IncludesIndex(index uint32) bool { return int(index%levelCount) >= w.reduction }

// IsSuspected reports whether the node has recently been an outlier. It should get no further primary.
func (w Weight) IsSuspected() bool { return w.evidence > 0 || w.lateDuration >= suspectedLateDuration }

// HasEndedStall reports whether the node has recently had a severe stall of its syncs, and has none now.
func (w Weight) HasEndedStall(now time.Duration) bool {
	return w.severeDuration == 0 && now < w.stallMemoryEnd
}

// WouldRelapseAt reports whether the node has recently recovered from a lack of CPU time, and has no spare time at busyShare.
func (w Weight) WouldRelapseAt(now time.Duration, busyShare float64) bool {
	return now < w.retryEnd && busyShare >= maxRetryBusyShare
}

// NeedsPeers reports whether the result of Update can depend on its peers.
func NeedsPeers(own Signals) bool {
	return own.Delay >= minDelay/2 || own.getSyncDuration() >= minSyncDuration/2 || own.RetransmissionShare >= minRetransmissionShare/2 ||
		own.BusyShare >= minBusyShare/2 || own.QueueDelay >= minPausedDelay/2
}

// Update returns the weight at now, which is elapsed after the previous call. peers has the other voters of the node's
// partitions, because they process the same writes. A load that slows all of them changes no weight.
//
// A slow disk or a lossy network delays each request however few there are, so the weight falls to 0 at once. A lack of
// CPU time halves it until the node keeps up, unless that lack is severe. It rises in quarters. A node that lacks CPU
// time even without primaries then loses replicas.
func Update(w Weight, now, elapsed time.Duration, own Signals, peers []Signals) Weight {
	if exceedsMost(peers, func(p Signals) (bool, bool) { return p.HasLoad, p.RetransmissionShare >= minRetransmissionShare/2 }) {
		w.sharedLossEnd = now + SharedLossDelay
	}
	toleratedDelay := computeToleratedDelay(peers)
	if own.HasDelay && own.Delay <= toleratedDelay && own.BusyShare < maxRetryBusyShare {
		// A slower processor is no fault while the node has spare time and its peers do not wait for it.
		own.BusyShare, own.QueueDelay = 0, 0
	}
	reason := findOutlierReason(own, peers, now < w.sharedLossEnd)
	w.updateLateness(elapsed, own.Delay, toleratedDelay)
	// A node that is late because of its requests keeps some, or they would overload one node after the other.
	isLateByLoad := own.Delay > toleratedDelay && (w.HasSurplus || hasSurplus(own, peers))
	if reason == None && isLateByLoad {
		reason = CPU
	}
	w.evidence = min(accumulateDuration(w.evidence, elapsed, reason != None), VerdictDelay)
	w.ioEvidence = min(accumulateDuration(w.ioEvidence, elapsed, reason == Disk || reason == Network), VerdictDelay)
	w.severeDuration = extendDuration(w.severeDuration, elapsed, reason == Disk && own.SyncDuration >= severeSyncDuration)
	isSevere := w.severeDuration > SevereVerdictDelay
	if isSevere {
		w.stallMemoryEnd = now + stallMemory
	}
	wouldRelapse := w.Reason == CPU && w.relapseCount > 0 && own.BusyShare >= maxRetryBusyShare
	w.calmDuration = accumulateDuration(w.calmDuration, elapsed, w.reduction > 0 && !w.IsSuspected() && !wouldRelapse &&
		float64(own.Delay) < calmDelayShare*float64(toleratedDelay) && isCalm(own, peers))
	w.HasSurplus = w.HasSurplus && (w.evidence > 0 || w.reduction > 0)
	w.overloadDuration = extendDuration(w.overloadDuration, elapsed,
		w.IsZero() && w.Reason == CPU && w.evidence > 0 && own.BusyShare >= minBusyShare)
	switch {
	case w.overloadDuration >= ReplicaDelay:
		w.overloadDuration = 0
		w.lowerLevel(levelCount-min(w.reduction+1, maxReduction), CPU, now, own)
	case w.evidence == VerdictDelay && reason == CPU:
		w.applyCPUVerdict(now, own, peers)
	case w.ioEvidence == VerdictDelay || isSevere && !slices.ContainsFunc(peers, func(p Signals) bool { return p.HasEndedStall }):
		w.lowerLevel(0, reason, now, own)
	case w.lateDuration == lateLimit && own.Delay > toleratedDelay && !isLateByLoad:
		w.lowerLevel(0, cmp.Or(reason, explainLateness(own, peers)), now, own)
	case w.calmDuration < RecoveryDelay<<(2*w.relapseCount):
	case w.reduction <= levelCount:
		w.calmDuration -= 2 * stepInterval
		w.raiseLevel(now, own)
	case w.calmDuration >= ReplicaDelay:
		w.calmDuration = 0
		w.raiseLevel(now, own)
	}
	return w
}

func (w *Weight) applyCPUVerdict(now time.Duration, own Signals, peers []Signals) {
	w.evidence -= stepInterval
	hadSurplus := w.HasSurplus
	w.HasSurplus = hasSurplus(own, peers)
	switch level := max(levelCount-w.reduction, 0) / 2; {
	case !w.HasSurplus && own.QueueDelay >= severeQueueDelay:
		w.lowerLevel(0, CPU, now, own)
	case !w.HasSurplus:
		w.lowerLevel(level, CPU, now, own)
	case hadSurplus:
		// Moving hot partitions apart has not sufficed. At 0 the last one would leave too, and overload the next node.
		w.lowerLevel(max(level, 1), CPU, now, own)
	}
}

func hasSurplus(own Signals, peers []Signals) bool {
	return exceedsMost(peers, func(p Signals) (bool, bool) {
		return p.HasLoad && p.LostWeight < 1, own.Cost > surplusFactor*p.Cost && busyFactor*own.Cost*p.BusyShare > p.Cost*own.BusyShare
	})
}

func (w *Weight) raiseLevel(now time.Duration, own Signals) {
	w.riseTime, w.riseBusyShare, w.riseCost = now, own.BusyShare, own.Cost
	if w.Reason == CPU {
		w.retryEnd = now + relapseMemory
	}
	if w.reduction--; w.reduction == 0 {
		w.Reason = None
	}
}

// accumulateDuration counts the time in which a condition does not hold twice against the time in which it does.
func accumulateDuration(duration, elapsed time.Duration, holds bool) time.Duration {
	if !holds {
		return max(duration-2*elapsed, 0)
	}
	return duration + elapsed
}

func extendDuration(duration, elapsed time.Duration, continues bool) time.Duration {
	if !continues {
		return 0
	}
	return duration + elapsed
}

// lowerLevel never raises the weight. level is in units of 1/levelCount, and negative for a reduced share of replicas.
func (w *Weight) lowerLevel(level int, reason Reason, now time.Duration, own Signals) {
	w.calmDuration = 0
	if levelCount-level <= w.reduction {
		return
	}
	memory := relapseMemory
	if reason == CPU && own.BusyShare*w.riseCost > slowdownFactor*w.riseBusyShare*max(own.Cost, w.riseCost) ||
		reason != CPU && (own.QueueDelay >= minPausedDelay || w.evidence == 0) {
		memory = slowdownMemory
	}
	if w.riseTime != 0 && now < w.riseTime+memory {
		w.relapseCount = min(w.relapseCount+1, maxRelapseCount)
	} else if w.riseTime != 0 {
		w.relapseCount = 0
	}
	w.reduction, w.Reason, w.riseTime = levelCount-level, reason, 0
}

func findOutlierReason(own Signals, peers []Signals, hasSharedLoss bool) Reason {
	switch {
	case exceedsSyncs(own, peers, minSyncDuration, syncFactor):
		return Disk
	case !hasSharedLoss && exceedsRetransmissions(own, peers, minRetransmissionShare, retransmissionFactor):
		return Network
	// One long pause raises the queue delay for longer than VerdictDelay, but not the busy share.
	case lacksCPUTime(own, peers) || own.BusyShare >= minBusyShare/2 && exceedsPauses(own, peers, minPausedDelay):
		return CPU
	default:
		return None
	}
}

func isCalm(own Signals, peers []Signals) bool {
	return !exceedsSyncs(own, peers, minSyncDuration/2, calmFactor) &&
		!exceedsRetransmissions(own, peers, minRetransmissionShare/2, calmFactor) && !exceedsPauses(own, peers, minPausedDelay/2) &&
		(own.BusyShare < minBusyShare/2 || !exceedsMost(peers, func(p Signals) (bool, bool) {
			return p.HasLoad, own.BusyShare > calmBusyFactor*p.BusyShare || own.QueueDelay > max(minQueueDelay, calmFactor*p.QueueDelay)
		}))
}

func exceedsSyncs(own Signals, peers []Signals, minimum time.Duration, factor int) bool {
	return own.getSyncDuration() >= minimum && exceedsMost(peers, func(p Signals) (bool, bool) {
		return p.getSyncDuration() != 0, own.getSyncDuration() >= time.Duration(factor)*p.getSyncDuration()
	})
}

func exceedsRetransmissions(own Signals, peers []Signals, minimum, factor float64) bool {
	return own.RetransmissionShare >= minimum && exceedsMost(peers, func(p Signals) (bool, bool) {
		return p.HasLoad, own.RetransmissionShare >= factor*p.RetransmissionShare
	})
}

func lacksCPUTime(own Signals, peers []Signals) bool {
	return own.BusyShare >= minBusyShare && own.QueueDelay >= minQueueDelay && exceedsMost(peers, func(p Signals) (bool, bool) {
		// The busy share ends at 1, so only the queues tell a saturated node from a busy one.
		return p.HasLoad, own.BusyShare >= busyFactor*p.BusyShare ||
			own.BusyShare >= SaturatedShare && p.BusyShare < SaturatedShare && own.QueueDelay >= queueFactor*p.QueueDelay
	})
}

// exceedsPauses finds a node whose host takes its processors away for tens of milliseconds at a time. Its requests wait, but
// its busy share stays low, because that omits the stolen time in which it is idle.
func exceedsPauses(own Signals, peers []Signals, minimum time.Duration) bool {
	return own.QueueDelay >= minimum && exceedsMost(peers, func(p Signals) (bool, bool) {
		return p.HasLoad, own.QueueDelay >= pausedFactor*p.QueueDelay && own.BusyShare >= busyFactor*p.BusyShare
	})
}

// exceedsMost reports whether more than half of the peers that report a signal are exceeded.
func exceedsMost(peers []Signals, compare func(Signals) (isReported, isExceeded bool)) bool {
	var reportedCount, exceededCount int
	for _, p := range peers {
		if isReported, isExceeded := compare(p); isReported {
			reportedCount++
			if isExceeded {
				exceededCount++
			}
		}
	}
	return 2*exceededCount > reportedCount
}
